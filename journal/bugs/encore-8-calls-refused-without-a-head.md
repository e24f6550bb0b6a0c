# encore-8: A named actor loses calls while the only head is away

A tester of the fixes to actors, licences and caps found it. Its kind is "lost data" (model-labelled).

**How it showed.** A driver called `log.add.remote(i)` once a second, and kept no handle. The actor had a name in a namespace, and the only head's machine was unplugged for 100 s. Calls 26 to 86 never ran, later ones did, and the final read gave 40 of 101 entries with no error. 0b8efb89 and 0.2.0 give all 101.

**The cause.** Since 0fc321ec, `refuse_calls_with_no_retries` in `runner/actors/inbox.rs` fails every waiting call after a minute. A failure that nobody reads raises nothing.

**The fix.** That refusal is undone, so the calls wait, as in [annals-2](annals-2-shared-names-stop-with-the-head.md).

**The test.** See `test_a_call_that_waits_over_a_minute_for_a_head_still_runs`, which is marked `lengthy`.
