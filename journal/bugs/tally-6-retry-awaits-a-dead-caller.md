# tally-6: An actor waits without limit for a dead caller's leave to retry

A tester of the core found it. Its kind is "crash or hang" (model-labelled). It is a regression: the test passes on 0.2.0.

**How it showed.** Two faults: there is no head, and a caller's node dies. Its running call has `retry_exceptions`, and then raises.
The actor serves nobody. The driver's next call had no answer and no error after 60 s, though the actor and its node were well.

**The promise.** docs/guarantees.md: jobs run on without a head.

**The cause.** `Inbox::ask_to_retry` in `runner/actors/inbox.rs` waits for the caller's answer, and only a verdict on the caller ends that wait.

**The fix.** The host refuses the retry once the caller has not answered for 19 s, by when a head would have given its verdict. The call then fails with its exception, marked as a fault's. A limit of 8 s was rejected, since it would cost a briefly paused driver its retry.

**The test.** See `test_an_actor_serves_on_with_no_head_after_a_caller_has_died` in `tests/ray_core/test_fallbacks_around_calls.py`.
