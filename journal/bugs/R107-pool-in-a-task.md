# R107: A pool that a task starts misses the driver's changes to modules

Found by a tester, in the review of fb957a63.

## How it showed

The driver sets `config.RATE = 5`, and a task uses `tenure.Executor` or `tenure.dask.get`. The task has the new rate, and its pool's calls have the default: 100 for 500.

No fault is needed. A child task is right, and so are `ProcessPoolExecutor` in that task and an Executor in the driver.

## Cause

Files and lines are those of fb957a63. The cause was read in the code, and not confirmed by a patch.

`enter_group` applies the driver's changes and then calls `start_afresh` (`_changes.py:601`), which clears every record's changes. A child task gets them from `_changes.inherited`, but a pool asks only `_inheritance.steps_to_repeat` (`_pool.py`, `Pool._begin`), which reads the records.

## Fix

With [patches](R41-routes-to-a-modules-setting.md#fix), a worker's records keep the driver's changes, so its pool sends them as it would the task's own.
What a pool misses in a driver ([W5g](W5g-changes-that-are-not-seen.md)) it misses here too.

## Tests

`pool_that_a_task_starts` in `tests/bugs/test_client_programs.py`.
