# T5: a death was hidden by a forked child, or by a long step

## How it showed

A killed driver passed for a silent one for 19 s, if a child that it had forked lived on. And a node that was in one long step hid
its worker's death for 23 s.

## Cause

The node keeps a second descriptor for its connection to the head, and did not mark it to be closed in forked children. It was closed
only if it happened to get a number that the same socket had had before. That also made
`test_a_forked_child_has_only_the_sockets_that_its_parent_opened_for_itself` fail now and then on a loaded machine.

The second is another cause: a busy node's heartbeats are repeated for it, and the head vouches for it on those.

## Fix

The descriptor is marked like every other. A repeated heartbeat says that it is one, and the head does not vouch for a node with workers
on the strength of it. So the read gives up after 8 s, as for any owner that does not answer. The node still gets no verdict. A driver is its node's
own process, so a repeat does show that it lives, and its readers go on waiting.

## Tests

`forked_child_lives`, `one_long_step`, and `repeated_heartbeats_vouch_for_a_driver_but_not_for_a_node_with_workers` in `cluster/attendance.rs`.

## Cost

A read of a live worker's handle gets the provisional `OwnerLostError` if that worker's node is in one step for 8 s. It used to wait for up to 26 s.
Protocol: `is_repeat` in `Heartbeat`.

## Review

A driver was killed with a live child from `multiprocessing`, from C's `fork`, from `Popen(close_fds=False)`, and with children that a
thread had forked while the head restarted. Each time it was dead in the roster within 1.6 s, and its handle raised. The long step was
not attacked.
