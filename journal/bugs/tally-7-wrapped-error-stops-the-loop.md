# tally-7: One call's wait for a lender stops a whole async actor

A tester of the core found it. Its kind is "crash or hang" (model-labelled). It is a regression: the test passes on 0.2.0.

**How it showed.** One ordinary fault: another job's driver falls silent. An async method with a retry left awaits its handle, and raises an error of its own from the `OwnerLostError`.
The event loop stops, so no other call runs. A call that needs nothing had no answer after 60 s, and the code allows 2 minutes for each such call. If the method lets the error through, the others go on.

**The promise.** docs/actors.md: an async actor's calls run at once, and only the call that has met the error waits.

**The cause.** `_wait_to_retry` in `python/tenure/_actors/serving.py` judges by the error's class whether the call awaits a fault. `await_retry` then waits for that fault on the loop's thread.

**The fix.** The worker asks whether a fault has disturbed the call, and no longer looks at the error's class.

**The test.** See `test_an_async_actor_serves_on_while_one_call_waits_for_a_lender` in `tests/ray_core/test_fallbacks_around_calls.py`.
