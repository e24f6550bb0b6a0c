# witness-7: a reader acts on a kept value that then changes

**Found by** a tester of the core under faults.

**How it showed.** A reader of a `keep=True` result started before that result had its second copy. After a crash both ran again, and an actor saw two values of one result.

**Cause.** A task was sent to follow any leader but a rebuild.

**Fix.** A worker says whether another run could return other values, and no task follows such outputs. The owner then stops sending followers after that function.

**Test.** `test_every_attempt_of_a_reader_is_given_the_same_kept_value`, and the simulator's `no_task_reads_a_value_that_may_differ`.

**Cost.** A chain of such steps waits for a round trip and a second copy at each step. [The design](../attempts-that-cannot-count.md) has the numbers. A value that is kept only for its types or its libraries is still followed, so a follower can see last digits that a rerun changes.
