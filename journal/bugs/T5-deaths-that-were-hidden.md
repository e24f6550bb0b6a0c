# T5: a death was hidden by a forked child, or by a long step (half open)

## How it showed

A killed driver passed for a silent one for 19 s, if a child that it had forked lived on. And a node that was in one long step hid
its worker's death for 23 s.

## Cause

The node keeps a second descriptor for its connection to the head, and did not mark it to be closed in forked children. It was closed
only if it happened to get a number that the same socket had had before. That also made
`test_a_forked_child_has_only_the_sockets_that_its_parent_opened_for_itself` fail now and then on a loaded machine.

The second is another cause: a busy node's heartbeats are repeated for it, and the head vouches for it on those.

## Fix

The descriptor is marked like every other. The long step has not been attempted yet.

## Tests

`forked_child_lives`. `one_long_step` is expected to fail.

## Cost

None.
