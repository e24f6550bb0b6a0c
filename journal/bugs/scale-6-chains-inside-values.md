# scale-6 and leads-18: a chain whose handle is inside a value is rebuilt for each reader

Found by a tester of large jobs, and by a tester who reproduced the known bugs.

## How it showed

Thirty lost results that shared a chain of 40 steps were read one by one, and 1,200 steps ran. Behind a per-worker object, 80 to 400 ran.

## Cause

A rebuilt value was archived for later rebuilds only if nothing but tasks held it. The value that contained its handle held it too.

## Fix

Such a value is now archived when it loses its last hold. An archived copy gives way to any other, so the cost is a write to disk. known-63, where a damaged disk drops the copies, is still open.

## Test

`tests/rebuilds/test_chains_inside_values.py`, and `chain_behind_a_per_worker` in `tests/rebuilds/test_ready_results.py`.
