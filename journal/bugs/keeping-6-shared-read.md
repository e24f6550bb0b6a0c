# keeping-6: Calls that shared another call's read returned their fallbacks

Found by a tester of the guards of calls. Three calls awaited one `asyncio` task, whose read failed in a pause of another job's driver. Two returned -1.

**Cause.** A read disturbed only the call in whose context it began.

**Fix.** From an actor's first failed read, its event loop notes which call wakes which. The woken call gets the failed reads of the other. That covers shared tasks, futures, events and queues, whether the error or a fallback is passed on. Handing over a lock or a semaphore passes nothing.
Counting each task's read against all running calls was rejected, since it would fail the sound calls beside any `gather`.

**Background tasks and threads.** A background task could store its fallback, and threads could share one through a future. Three calls returned -1 so. There are now two more rules.

- An actor's `get` waits out a silent driver's grace period, so a shorter pause never reaches its code. Waiting without limit was rejected, since one dead client would stop a shared actor for an hour.
- From the moment that an error does reach a background task, or an actor that is not async, no answer counts if the actor has changed. That lasts until the reading call has ended, the error has left a method, or the handle has been read. Where wakings cannot be followed, the read also counts against every running call.

**What is left.** In an async actor, a call can read a fallback that another has stored before that one answers. A method that stores a fallback and then raises is taken to have kept nothing. Counting that change would also stop an actor that counts its calls in a `finally` block. See `test_nor_through_a_method_that_stores_it_and_raises`.

**Cost.** An actor hears of another job's dead driver after 19 s, and not 6. After that, a failed read in a background task stops the answers of an actor that changes, until the handle has been read. Such an actor's loop makes one more Python call for each step. That was not measured.

**Tests.** `test_nor_through_a_background_task_or_a_future_of_threads`, `test_a_fallback_for_a_read_that_another_call_began_is_no_answer`, `test_a_fallback_reaches_no_other_call_through_a_future_or_the_actor`.
