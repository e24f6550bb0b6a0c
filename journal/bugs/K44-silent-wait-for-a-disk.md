# K44: a wait for a disk was silent, and held up values that fitted

## How it showed

In the review of [K41](K41-put-on-a-read-only-disk.md). A driver's `put` waited for a disk that other files filled, and printed nothing. Meanwhile each `put` of 200 KB by another thread took 3 s, though
the store had room for it.

## Cause

Only a node's log had the disk's error, and a driver has no log. The applicant that waited went to the back of the line every 3 s, and nobody could pass it in between.

## Fix

The job's driver is warned when a value begins such a wait, or a task begins to repeat for one. It prints that once in 5 minutes for each node.
While the disk refuses, later applicants go ahead of those that have been sent to the back (`Room::admit`).

## Tests

`says_so_and_lets_values_that_fit_go_first` and `outputs_wait` in `tests/bugs/test_disks.py`, and `a_put_waits_for_a_disk_that_is_at_fault` in the simulator.
A driver also warns if the disk grants room and then fails the write. That was tried by hand, and has no test.

## Cost

Protocol: the warning `DiskAtFault`. While the fault lasts, smaller values may take room that a waiting one could have used.
