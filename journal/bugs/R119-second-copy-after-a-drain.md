# R119: a drain leaves a doubted result with one copy

A loss. Found by a tester, in the review of fb957a63.

## How it showed

A driver had no room for its copies of doubted results, so their second copies were on another node. One of the two nodes was drained, beside a third that was empty.
Later the other was killed, and every such result raised `NondeterministicTaskError`. If the first node is killed instead of drained, nothing is lost.

## Cause

`find_heir` (`owner/copies.rs`) makes the node that has the other copy the heir, and `on_adopted` (`copies.rs:99`) then frees the draining node's. Only `on_dropped` and
`on_node_lost` call `precautions::on_copy_lost`, so nobody asks for a new second copy. The mend for drains covers only a second copy that is on the owner's node.

## Fix

A draining node's second copy is moved like one whose room is needed, and the heir of its first copy is not the node of the second, if there is any other. The owner
checks for two copies after every adoption. See [the second copy](../doubted-results.md#the-second-copy). A drain now sends each such result once.

## Tests

`test_a_doubted_result_has_two_copies_again_after_one_of_their_nodes_has_left`, in `tests/bugs/test_core_under_faults.py`. In the simulator, `doubted::a_drain_leaves_two_copies`.

## Review

With 3,000 results, both nodes were drained at once, with one heir and with two. The second's node was drained alone, while the first's was paused, and beside a paused heir.
Each result had two copies again, and a kill afterwards lost none. The build before lost some in five of the six cases.

Behind 60 Mbit/s, the drain of a node with 120 MB of second copies ran to its limit of 30 s, and left 20 copies too many. Nothing was lost.
A move is forgotten after 3 s and 0.1 s for each MB, and is then asked of another node too. That is left.
