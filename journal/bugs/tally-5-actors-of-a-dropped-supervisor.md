# tally-5: A dropped supervisor's actors keep their CPUs for ever

A tester of the core found it. Its kind is "crash or hang" (model-labelled). It is a regression: the test passes on 0.2.0.

**How it showed.** Plain use: an actor creates workers that hold CPUs, and either gives them each other's handles or starts a loop in each. The program then drops the supervisor.
The supervisor exits, and its workers run on, though the program cannot reach them. The next supervisor's workers never get CPUs, so its first call hangs.
A dropped actor's endless generator with `backpressure` is left likewise. It then runs unchecked, and a task had not got the only CPU 35 s later. The release ended it. No test shows this form.

**The promise.** docs/actors.md: an actor "also dies with the process that created it".

**The cause.** Since the fix of ledger-3, `kill` in `node/failures.rs` has the node inherit a retired actor's whole table, which includes the lives of the actors that it has created.

**The fix.** The actors that a retiring actor has created end 6 s after its retirement begins, which is when its exit handlers must have ended. Its tasks and results still last.

**The test.** See `test_a_dropped_supervisors_actors_leave_their_cpus_to_the_next` in `tests/ray_core/test_actors_that_are_left_behind.py`.
