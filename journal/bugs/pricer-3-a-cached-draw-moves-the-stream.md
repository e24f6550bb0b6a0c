# pricer-3: a task's numbers depend on whether it hit a cache

## How it showed

A tester of pricing code found it. A cached table of shocks differed in each worker, and rebuilds raised `NondeterministicTaskError`.

## Cause

A fill drew from its task's stream, and its entry lasted all the same.

## Fix

Rebuilds are fixed. Once a fill has drawn, its worker's results are kept, so none depends on a rebuild that might miss where its task hit.
A hand-written memo that draws with no seed raises, and one that draws after the task's seed ends with its task.

**Each worker still has other numbers in a `functools` cache.** Streams for each fill closed that and caused worse bugs. [What a fill does](../what-a-fill-does.md#random-numbers-after-the-streams) has the other attempts.

## Tests

`test_3_` in `test_pricing_code.py`, of which `all_tasks_have_one_cached_table_of_shocks` is expected to fail, and `a_hand_written_memo_may_not_keep_a_tasks_numbers`.

## Cost

Such a worker's results get a second copy, even if the draw was only a library's unused seed.
