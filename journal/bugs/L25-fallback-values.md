# L25: a task that caught a passing error has its fallback accepted

[A later rule](../disrupted-attempts.md) has replaced the fixes on this page, and says what is left.

A first fix was built, and undone.

## How it showed

Another job's driver was paused for 30 s. A task read its handle, caught `OwnerLostError` and returned 0, and that stood: a wrong number from a pause. The same
happened if a task caught the error of a rebuild that would have succeeded a moment later.

## Cause

An attempt was void only until the verdict. After that an exception was provisional ([L4](L4-passing-failures.md)), but a value was not.

## What was tried

The node told a worker which failures may pass. If the running task's own threads or futures had met one and the task then returned, it ended as if it had not caught the
error, and ran again every 10 to 30 s for 5 minutes. That cured both cases, on real processes.

It caused another bug. A task that rightly handles the loss of a driver whose machine has really died, or a rebuild's lasting error, could never finish. That
worked at d808c23, and the contract makes the error provisional only until a head has decided.

No rule can serve both: until it returns, a paused driver looks exactly like one that has lost power, and the task's outcome must be decided before then. What can be
told apart is fixed. The attempt is void before the verdict, and [if the driver is back before it ends](K1-exception-after-the-return.md).

## What a user sees, and how to avoid it

A task that catches `OwnerLostError`, or a rebuild's error, returns its fallback though a later read would have been right. Do not catch those in a task, or pass the
handle as a top-level argument. The task then stalls, and runs when the value can be read.

## Tests

In `tests/bugs/test_lost_work.py`, `does_not_count_after_its_verdict` and `rebuilds_passing_error` are expected to fail. `fallback_counts_if_the_lender_has_lost_power` pins the other side.
