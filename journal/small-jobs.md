# A small job beside a full fleet

A job that sent ten requests a second, each of five tasks of 5 ms, had its slowest 1% take 6 to 9 s beside twelve jobs of 2 s tasks.
Its share was ample. But a node evens out shares only as tasks end, so each stage of a request waited for one of those.

The rule is now in [the manual](../docs/sharing.md#what-a-job-gets): such a task starts beside the others, and a node runs at most one task beyond its CPUs.
What had to be chosen was which task may take that one place. These are single runs on ten nodes of 2 CPUs, on four cores of a busy machine.

| Who may overbook | Median | Slowest 1% | While a node is silent |
|---|---|---|---|
| Nobody | 3.6 s | 8.6 s | 34 s |
| A job whose tasks have been short on this node, or that is new there | 47 ms | 1.4 s | 2.0 s |
| **A task that its submitter expects to be short** | 24 ms | 0.14 s | 2.8 s |

[On a quiet machine](waves-without-notice.md) the last went from 5.3 s to 0.10 s. The probable fault of the second is that batch jobs move between nodes, and each took the place for a whole task on arriving. The submitter has seen the function on all its nodes, so an attempt now carries that mean.

A function that has never returned has no mean. Waiting for one would keep an interactive job's first call behind a task of an hour. So its first try counts as short, but only while its owner has at most eight attempts under way.
A batch job can therefore misuse eight places in the whole cluster, once. A retry does not count as short: the simulator's `a_bug_that_has_failed_on_two_nodes` showed a last try going to a busy node at once.

**The price** is that a long first task may share a CPU with another job's until one of the node's tasks ends. The expected failure for S43 stopped failing for that reason, and now uses tasks of two CPUs.
A small job's task that has blocked in `get` still waits for a CPU to go on, for up to 4 s.
