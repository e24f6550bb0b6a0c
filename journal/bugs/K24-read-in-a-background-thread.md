# K24: a read in a background thread lends the CPU of a task that runs on (open)

## How it showed

`check.py --theme partitions --seed 27071` broke D29: a node with 2 CPUs ran three tasks for 0.1 s, just after a background thread of one had begun a read.
The link is inferred from the times. Cut down, two tasks run at once on one CPU.

## Cause

Not traced in the code. A task seems to count as blocked when any of its threads is.

## Fix

None has been tried.

## Tests

`does_not_lend_a_running` in `tests/bugs/test_checked.py`, which is expected to fail.

## Cost

None.
