# H52: other machines cannot read what a node on loopback owned before they joined (open)

**Open.** It is what is left of [H15](H15-nodes-on-loopback.md).

## How it showed

A task on a node that listens on loopback returned a handle of its own. A node on another machine then joined, and its read of that handle waited.

## Cause

Only the owner's node can answer, and no other machine can reach it.

## What was tried

The wait is fixed. A node that is not on loopback no longer takes the head's word for a peer that is, and that it has never heard
(`is_behind_loopback` in `cluster/membership.rs`). The cost: on one machine, such a first read also gives up if the peer takes over 8 s to answer.

A relay was then tried. With the check in `may_reach` (`crates/link/src/tunnel.rs`) removed, the read succeeded, and the expected failure passed. That was undone. A member may advertise any
address, so any machine of the cluster could then reach every service on a head's loopback, and [the guide to operating](../../docs/operating.md) promises that it cannot. That is worse than
this error, which loses nothing: the values can still be read on their own machine. Stopping the node would lose them.

A relay could be limited to the ports of members that have called it from its own loopback. That would still change that promise, and was not built.

## What a user sees, and how to avoid it

The driver warns, and names the node. The read raises the provisional `OwnerLostError` after 8 s, where it took 5 minutes. Start every node with an address
that the other machines can use.

## Tests

`owned_before_it_joined` in `tests/bugs/test_head_and_access.py`, which is expected to fail. `does_not_wait_for_minutes` shows the error.

## Review

On one machine, a node on loopback was paused while a node on the machine's own address first read one of its handles. After a pause of 4 s
the read succeeded. With pauses of 7 to 12 s the head's verdict came first, at 6 s, as for any node. Not tried: a paused driver on loopback,
whose handle another job reads.
