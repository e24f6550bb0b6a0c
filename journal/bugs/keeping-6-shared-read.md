# keeping-6: Calls that shared another call's read returned their fallbacks

Found by a tester of the guards of calls. Three calls awaited one `asyncio` task, whose read failed in a pause of another job's driver. Two returned -1.

**Cause.** A read disturbed only the call in whose context it began.

**Fix.** From an actor's first failed read, its event loop notes which call wakes which. The woken call gets the failed reads of the other. That covers shared tasks, futures, events and queues, whether the error or a fallback is passed on. Handing over a lock or a semaphore passes nothing.
Counting each task's read against all running calls was rejected, since it would fail the sound calls beside any `gather`.

**Cost.** Such an actor's loop makes one more Python call for each step. That was not measured.

**Tests.** `test_a_fallback_for_a_read_that_another_call_began_is_no_answer`, `test_a_fallback_reaches_no_other_call_through_a_future_or_the_actor`.
