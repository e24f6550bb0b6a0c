# stray-1: a task waits until every lost result that it carries has been rebuilt

## How it showed

A tester of the changes to single calls found it. A node dies, and a task is then given a list or a dict with the handles of its results. All of those are rebuilt before the task starts, though it reads one or none.

Twelve results took 2 s each to rebuild, on two CPUs. A task that read none took 12 s, and 0.003 s at 1ee611c8. One that read one took 12 to 14 s, and 2.3 s at 1ee611c8.

The needless rebuilds have other costs, none of which 1ee611c8 has:

- Their side effects repeat, and `shutdown` waits for one that is running.
- A result with `verify=False` got another value during a pause of its node, though nothing read it until that node was back. There was no head.
- A task's input file was half rewritten while its result was rebuilt, and whole again before the first read. That read raised `NondeterministicTaskError`, and one 12 s later succeeded.

At 1ee611c8, a carried result is also rebuilt if the loss comes while its carrier is pending.

## Cause

With b72ea1fd, `starting::begin` demanded each lost result that the new task carried, and those rebuilds got the CPUs before the task did.

## Fix

That commit is reverted, so such a result is rebuilt when the task reads it. The cost is that those rebuilds start later, which can lengthen the tail of a large job. [The page on single calls](../single-calls.md#the-tail) has the figures and names the patch.

## Tests

`test_task_waits_only_for_the_lost_result_that_it_reads` and `test_loss_reruns_no_call_whose_result_nobody_reads` in `test_carried_and_once_read_results.py`.
