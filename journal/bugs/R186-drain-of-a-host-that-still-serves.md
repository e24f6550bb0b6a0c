# R186: `tenure drain HOST` succeeds while the host has a node that takes tasks

Found by a tester, in the review of db4d1e7c.

## How it showed

A node crashed during `tenure drain HOST`, and was restarted, as deploy/tenure-node.service does. The command said "has left" and exited with 0, while the new node was taking tasks.

[R133](R133-drain-of-a-host-with-a-silent-node.md) also comes back after a restart of a head that has no folder, which is the default. The command drained the host's other nodes and exited with 0, and the stalled one then rejoined.

It breaks O2.

## Cause

Files and lines are those of db4d1e7c.

The last check (crates/cli/src/drain.rs:63) looks only for silent nodes of the host, and not for live ones. And a status leaves out a member whose profile the head has never had (crates/core/src/cluster/head.rs:495), so that check cannot see it.

## Outcome

Fixed. `tenure drain` fails in three more cases:

- A node ended with no goodbye after the head had told it to drain. Its unit may restart it only after the command has returned, so a last look at the host is not enough. The head's status shows such a node as dead and draining.
- A named host has a live node at the end.
- A member that the head has only heard of has the IP address of one of that host's members, and its port does not refuse. The head's status now has such members, though `tenure status` does not show them.

No message has changed. The cost: the command also fails if a goodbye was lost, or if that member is a stalled driver. If the head is replaced between the order and the crash, only the second check is left.

## Tests

In `tests/bugs/test_operations_fourth_review.py`:

- `test_draining_a_host_does_not_succeed_while_its_restarted_node_takes_tasks`
- `test_draining_a_host_does_not_succeed_beside_a_stalled_node_that_a_new_head_has_only_heard_of`

In `tests/bugs/test_folders_and_drains.py`:

- `test_drain_fails_if_its_node_crashes_before_it_is_restarted`

## Review

No sound drain failed by the new checks. Tried: ten busy nodes at once, and a head that was restarted during the drain, or was paused for up to 4 s as the node left. The command does fail if it finds no head at one of its looks, which this fix has not changed.
