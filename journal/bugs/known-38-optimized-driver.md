# known-38: `python -O` did not reach workers

Found by an earlier review.

**How it showed.** A module's `__debug__` was false in the driver and true in a task.

**Cause.** Workers are forked from an interpreter that has the node's flags.

**Fix.** A worker whose level differs from its driver's starts a new interpreter, as it does for `env_vars`, and at that cost. The other three suspicions under this id were not examined.

**Test.** `a_modules_assertions_are_off_in_tasks_if_they_are_in_the_driver`.
