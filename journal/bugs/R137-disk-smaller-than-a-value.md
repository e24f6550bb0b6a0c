# R137: a task waited 5 minutes for a disk that could never take its input

Found by the test suite, where `test_inputs_that_exceed_the_store_run_or_fail_clearly` ran out of time.

## How it showed

A node had a disk of 1 MiB, and a task whose inputs of 4 MiB each did not fit its store. `ObjectStoreFullError` did not come within 3 minutes.

## Cause

A disk that other files have filled is waited for, since they may go. Since [R31](R31-files-beside-a-module.md) a node has each module's archive and the job's copy, and those took over half of this disk.

## Fix

A disk that is smaller than the write is full, whatever else is on it (`has_filled_disk`). The job's code still counts among the other files. Nobody else has attacked this.

## Tests

That test, which is unchanged.
