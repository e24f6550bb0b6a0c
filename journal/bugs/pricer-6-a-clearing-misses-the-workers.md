# pricer-6: the program clears a cache, and workers keep their entries

## How it showed

A tester of pricing code found it. Tasks gave `[1, 1, 1]` for `[1, 2, 3]` after a clearing through a decorator, a list of hooks, a `cached_property`, another module or a parent task.

## Cause

`cache_clear` was replaced on each function at the first call, so a copy that was bound earlier went unseen. A worker counted no clearings, and saw only the code of the modules that it had loaded.

## Fix

The method is replaced in its type. A task's clearing reaches its children. A memo that another module mentions does not last, and nor does a `cached_property` that code in use may drop. [What a fill does](../what-a-fill-does.md) has the design.

A task that only clears modules' caches tells the driver before it ends. The driver's later calls then follow that clearing. A task that also fills those caches is taken to clear for itself, as a bump does, since each report has the driver send its functions again.

**It is still open** for that task, for a script's cache, and for a call that was submitted before the clearing, whose snapshot cannot carry it. It would take a record that travels with results.

## Tests

`test_6_` in `test_pricing_code.py`, `a_tasks_clearing_reaches_calls_that_are_made_after_its_end`, and `a_property_lasts_unless_the_program_drops_it`. The open case is `a_tasks_clearing_reaches_a_task_that_waits_for_it`.

## Cost

A task that clears a cache which it has not used slows the next call ([memo-4](memo-4-a-tidy-task-slows-each-call.md)). A property that the program drops is computed once in each task, and not once in each worker.
