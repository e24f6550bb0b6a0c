# pricer-3: a task's numbers depend on whether it hit a cache

## How it showed

A tester of pricing code found it. A cached table of shocks differed in each worker, and rebuilds raised `NondeterministicTaskError`.

## Cause

A fill drew from its task's stream, and its entry lasted all the same.

## Fix

It is open for `functools` caches. Streams for each fill closed it, and caused worse bugs, so they were undone: see [what a fill does](../what-a-fill-does.md#streams-for-fills-were-undone).
A hand-written memo that draws with no seed raises, and one that draws after the task's seed ends with its task.

## Tests

`test_3_` in `test_pricing_code.py` is expected to fail. `a_hand_written_memo_may_not_keep_a_tasks_numbers` passes.
