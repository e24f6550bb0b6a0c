# R62: a head with a copy of a running cluster's folder takes its nodes

Found by a tester, in the review of e9aff426.

## How it showed

A head with a copy of a running cluster's folder takes its nodes, and later declares them dead.

## Cause

Files and lines are those of e9aff426.

- [machines 9](../finds/machines.md#9-a-head-that-starts-from-a-copy-of-a-running-clusters-folder-takes-that-clusters-nodes-and-both-lose-handles): crates/core/src/cluster/head.rs:124 takes saved lines for its own members and hands them to drivers. `introduce` (line 484) condemns a node that it has never heard. Members carry no identity of their head's cluster, and a direct probe that succeeds counts for nothing (crates/head/src/shell.rs, `None => {}`).

## Fix

A saved line is only a hint.

- The head sends a node's line without its profile until that node has called it, so nobody gives it work. Members already ask for a missing profile with each heartbeat.
- The head's probe names its term, and a node that has heard a head of another term in the last 2 s says so. That restarts its clock, takes it out of the allocation,
  and keeps the head's own members from probing it. The head warns once a minute.
- While any member has another head, this one condemns no node that it does not know, and raises no horizon.

The same rules cover a replaced head without etcd that wakes and keeps one member. It used to declare the rest dead after 5 minutes.

## Cost

A job that starts after a change of head cannot use a node that has yet to reach the new head. Nodes that have another head still count against the quorum,
so a head with a copied folder may put off its verdicts for 5 minutes. A node that is paused for 6 s cannot say that it has another head, and gets a verdict from both.

## Tests

`copy_of_a_running_clusters_folder` in `tests/bugs/test_machines.py`, `no_verdict_on_a_node_that_has_another_head` in
`tests/bugs/test_heads_and_builds.py`, and `crates/sim/tests/heads/rivals.rs`.

## Review

Under load, heads were killed, paused, cut off, emptied and restored from an old copy, and so was etcd's data. No value was wrong or lost, new jobs ran within 2 s,
and a node that hung just after each change had its verdict in about 7 s at most.

Found and mended: while the first cluster's head was being restarted, its nodes could not say that they had one, so the copy's members probed them. The first head
then counted those members, and gave no verdict for 5 minutes. Now no member probes a node that has never called this head, and that had another head once
this one had led for 6 s. If its own head stays away for 6 s, it gets a verdict from the copy, whose members never talk to it.
The test is `a_copy_of_its_folder` in `tests/bugs/test_neighbouring_clusters.py`.

Left, as part of the cost: a head without etcd is replaced, and later restarts on its folder. A job that reaches it waits, and is told that no live node fits,
though `status` and `cluster_resources()` there list the nodes as alive. Stop that head, as its log says.
