# squeeze-4: the end of a job with many actors silences its node

## How it showed

A tester of scarce memory, slow links and priorities found it. A job with 1,300 actors on a node of two cores ended. The node answered nobody for about 20 s, and another job's actor died.

## Cause

Three costs grew with the square of the workers. Each dead worker got a thread that read the whole table of processes. The fork server polled all its children again for each death, and served no instruction until all were reported. Deaths were then over 5 s late, so the node took those workers for unkillable, and read the table once more for each, on its loop.

## Fix

The workers that die during one search share the next (`workers/burials.rs`), and unkillable workers are searched for in the same way, off the loop. The fork server takes all the deaths from one poll, and then an instruction.

## Tests

`test_an_actor_outlasts_the_end_of_another_job_with_many_actors`.

## Cost

A death can be reported up to 250 ms later while an earlier search is under way. It also waits for any process in its batch that cannot exit, for 5 s, or 20 s if that process is still freeing memory.
