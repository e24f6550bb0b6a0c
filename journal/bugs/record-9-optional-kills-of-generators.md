# record-9: The runtime killed generators that could not be resumed (also actors-15)

Found by a tester who checked a record of requests against the promises. A higher priority, or a sleep of 28 s, ended a stream with `NondeterministicTaskError`.

**Cause.** Eviction and the search for hangs took every task to be safe to start again.

**Fix.** Neither kills a generator that has yielded. A worker that a signal has stopped is still replaced, since it would never go on.

**Cost.** Urgent work waits for such a generator's resources, and one that hangs after its first item needs `timeout`.

**Tests.** `test_preemption_does_not_fail_a_generator_whose_items_are_kept`, `test_a_long_sleep_does_not_fail_a_generator_whose_items_are_kept`.
