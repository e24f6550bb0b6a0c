# strain-10: the stores of four drivers fill their machine with cached copies, and processes are killed

## How it showed

A tester of limits found it. Four drivers on one machine each read many results, one at a time. Each keeps cached copies of up to 30% of the memory, although other nodes have every value. Two drivers were killed, and in one run another job's actor on that machine was too.

## Cause

A store drops or spills copies only when it reaches its own budget. Low memory on the machine leads only to `on_memory_low`, which kills a worker, and never to the dropping of a cached copy.

## Fix

While less than 12% of the machine's or container's memory is available, a store drops cached copies and gives their pages back (`Room::shed_cache`). A driver's node looks too, though it has no workers.

Only cached copies go. Stores that together hold too many first copies are still not made to spill.

## Test

`read_results_one_at_a_time_kill_nothing` in `tests/store/test_drivers_that_share_a_machine.py`.

## Cost

On a machine that is nearly full, inputs are fetched again more often. A node that is awake reads the memory's figures once a second, and up to 100 times a second as the memory runs out.
