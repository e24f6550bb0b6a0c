# tally-15: A call reports a dead owner after up to 135 s

A tester of the core found it. Its kind is "other promise" (model-labelled). It is a regression: the test passes on 0.2.0.

**How it showed.** Two faults: there is no head, and the node of a worker that owns a call's argument is killed.
The call shows its error after 135 s, and its caller's later calls wait behind it. A task shows it in time, as the release's call did after 8 s. Likewise, a method that reads its own silent driver's handle fails another job's call after 25 s, or 30 s with no head, and with `ActorUnavailableError`. That took 8 s too.

**The promise.** Promise 4, and docs/guarantees.md: after 8 s "reads of the tasks that wait for such an owner" fail. docs/actors.md allows the waits, but gives 2 minutes for the first, and promise 4 lists no such exception.

**The cause.** `stall` in `owner/tasks/stalling.rs` shows nothing for a call, and `patience` allows it 2 minutes for any owner. `presume_losses` in `node/presumption.rs` never tells an actor of its own driver. The fixes of record-4, record-5 and keeping-1 brought these.

**The fix.** A call waits only for a driver, and only for its grace period. Any other owner's loss fails it as soon as a read would fail.

**What is left.** The wait for a driver stays, in a method's read too. A call's failure is final, so it cannot both come within 10 s and spare a driver that stalls for 15 s. `test_an_actor_hears_of_a_silent_driver_in_time` is expected to fail.

**The test.** See `test_a_dead_owners_argument_is_reported_in_time_with_no_head` in `tests/ray_core/test_calls_that_lack_an_input.py`.
