# S50: a task waits beside a recovered node that another submitter has excluded (open)

No value was wrong.

## How it showed

Simulator seed 13697 broke `NoStarvation`, after the fix for [K83](K83-next-task-of-a-chain-runs-twice.md) had changed its timing. A node failed to start four workers, and a task's submitter excluded it for 10 s.
The driver's own task then waited for 6.5 s beside that node, though another of its tasks had just succeeded there.

## Cause

One submitter's exclusion holds for the whole job, so the head gives none of the job's submitters that node (`policy/allocator/mod.rs`).
But only the submitter that has excluded a node sends it [trials](S20-excluded-node-that-had-recovered.md), and that one may have no tasks left. The others wait until the exclusion ends, after 10 to 60 s.

## Is a fix left to try?

Yes. Nothing was built. The head could lend such a node to a submitter that has a backlog. It would have to say that the node is on trial, or a task with no retries could fail there ([S24](S24-tasks-that-cannot-be-trials.md)).
That changes the protocol.

## Tests

`a_task_soon_runs_on_a_recovered_node_that_another_submitter_has_excluded`, in the simulator's `cases`, is expected to panic. It first passes with failures that the driver has seen itself.
