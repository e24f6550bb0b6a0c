# tally-9: `wait` lets a task pass children that have yet to run

A tester of the core found it. Its kind is "wrong answer" (model-labelled). The release has it too.

**How it showed.** One ordinary fault: another job's driver is paused for 12 s. A task's children have that driver's handle as an argument, and each writes a file. The task waits for all of them with `wait` or `as_completed`, and then counts the files.
The wait ends though no child has run, and the task's value is 0 for 3, for good. All three children then run and succeed, so no error or warning is left. An actor's method does the same. The program catches nothing.

**The promise.** docs/guarantees.md: a pause "costs time, never a right answer". docs/api.md: `wait` returns results that "are ready or have failed".

**The cause.** `Results::answer` in `owner/results/values.rs` answers a wait with a stalled task's provisional failure. `Read::answer` in `reads/mod.rs` signals a passing failure only for a `get`.

**The fix.** A stalled task marks the failure that it shows. A worker's `wait` does not count such a result as ready, and asks for it again each second. A driver's `wait` does the same through a silent driver's grace period.

**What is left.** A driver's `wait` returns a stalled task after that driver's verdict, or if the cause is any other. [Waiting without limit](../patches/tally-9-driver-waits-without-limit.patch) was tried. In seed 845 of the simulator, the wait then hung behind a driver that was really dead. A whole fix needs `wait` and `as_completed` to raise the provisional error, which has not been built. See `test_nor_does_it_let_a_driver_pass_tasks_that_have_not_run`.

**The test.** See `test_a_pause_of_a_lender_does_not_let_a_task_pass_children_that_have_not_run` in `tests/ray_core/test_fallbacks_around_calls.py`.
