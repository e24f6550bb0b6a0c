# traders-4: An actor's argument misses its caller's reset of a global

A tester of the clients found it. It came with the fixes of known-21, quants-19 and quants-20, and 0.2.0 is right. Its kind is "wrong answer" (model-labelled).

**How it showed.** The driver ran `rng = default_rng(1)` or `curve = load()` before each call, and the function that it gave an actor had the actor's used generator, or the earlier bumps. `MEMO.clear()` and `cache_clear()` between scenarios had no effect.

**The cause.** A value that equals that of the actor's creation counted as unchanged by the caller, so the argument's code got the actor's object.

**The fix.** It has two parts.

- The driver notes which objects the actor's globals are at each call. If one is another object, the call says so, and the actor's changes until then no longer count for arguments (`_actors/new_globals.py`).
- A part of the fix of quants-20 is undone. An argument shares only the globals that the actor visibly changes in code that the argument lacks, and its cached functions only if such code calls `cache_clear`.

**The cost.** Each call from the driver compares the `id` of each of the actor's globals. Nothing was timed. An argument's write to a table that the actor only reads is lost to the actor again, as in 0.2.0.

**What is left.** `RATE = 1` changes nothing in a driver whose `RATE` is that very 1, and nor does clearing an empty table. The programs with and without that line send the same bytes, and one process gives them different values, so no rule is right for both. Where the actor's code changes that global, or owns that class, the actor's value is kept. The other choice loses an actor's updates whenever an argument arrives, which we judge the worse.
Since the fix of [lastlook-5](lastlook-5-repeated-shock-after-a-reload.md), a new object is missed too once a method that mentions the global has started. That is from reading, and has no test.
From reading, an assignment is also missed if the next call has only handles for arguments, if the new object has the old one's `id`, or if the caller is not the driver that created the actor. No fix for those has been tried.

**The test.** See `test_an_argument_has_the_global_that_its_caller_has_set_back` in `tests/ray_core/test_what_actors_keep.py`.

**Closed** by [one namespace for the script](../one-namespace-for-the-script.md), which deleted the mechanism above. The call raises.
