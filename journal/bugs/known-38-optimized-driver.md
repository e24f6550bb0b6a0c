# known-38: `python -O` did not reach workers

Found by an earlier review.

**How it showed.** A module's `__debug__` was false in the driver and true in a task.

**Cause.** Workers are forked from an interpreter that has the node's flags.

**Fix.** A worker whose level differs from its driver's starts a new interpreter, as it does for `env_vars`, and at that cost. The other three suspicions under this id were not examined.

**Test.** `a_modules_assertions_are_off_in_tasks_if_they_are_in_the_driver`.

**Second pass.** Arrow's unions now compare nanoseconds. A thread that changes a global and sets it back during a pickle did not reproduce. A disk that changes a job's file with no write was not examined.

**Its test.** `differ_by_a_nanosecond` and `a_thread_takes_back_during_a_pickle`.

**What is left.** A worker checks each file's contents as it starts, and later looks only at the kernel's notices and the file's times. Nothing was tried for damage that comes in between.
