# The memory killer: charging a task for its subprocesses

**The problem.** A node that was short of memory killed the worker with the most of it, counting only the worker's own
process. So when one task's subprocess took 300 MB, another job's task of 100 MB was killed.

| Option | Verdict |
|---|---|
| A control group for each worker | Exact, but needs privileges that a node often lacks. Not built. |
| Add up resident memory | A task of 100 MB with five forked children would count as 600 MB. Not built. |
| **Add up proportional memory (`Pss_Anon`)** | Chosen. A worker with no subprocess is measured as before, which is faster. |

A subprocess is a member of the worker's process group, or a descendant of one. Finding them reads all of `/proc`, and
proportional memory visits every page, so this happens only when memory is low, and not on the node's loop.

Counting is not enough. A subprocess in a session of its own outlived its killed worker, and so the shortage went on.
Now each process that was counted is killed too, and the node picks no other victim until they have all exited.

The test shows the node a `/proc/meminfo` that is short exactly while the subprocess lives.
