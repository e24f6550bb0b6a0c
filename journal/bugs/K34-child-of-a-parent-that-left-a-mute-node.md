# K34: a child waited beside its parent's idle node

No value was wrong.

## How it showed

Simulator seed 4544 broke `NoStarvation`. A task was ready for 7 s while its owner's node was idle. The seed passed on two branches before they were merged.

## Cause

The head died before it had welcomed a new node, which then did not answer ([S23](S23-lost-welcome.md)). The parent was sent there, and its children inherited that node as lost.
Such a child keeps away from its parent's node for 10 s, or for 4 s if the lost node answers. In the scripted case the parent's next attempt ran on the lost node itself, once that spoke.
A node is not its own peer, so the child's owner never found it to be answering.

## Fix

A node counts itself as answering (`owner/poison.rs`). The oracle did not change.

Seed 4544 had stopped showing the bug before this. In that seed the parent had gone on to another node, so it may have had a second cause, which the script does not show.

## Tests

`a_child_soon_uses_the_idle_node_of_a_parent_that_has_returned`, in the simulator's `cases`, was expected to panic, and now passes unchanged.

## Cost

None is known. The other nodes that a child has inherited were already treated so.

## Review

Its test fails without the fix. A child that freezes its node for 8, 20 or 100 s was run under one or two ancestors, on two, three and five nodes, with and without the fix. Only freezes of 100 s on two nodes
differed, and in both directions: 8 to 17 freezes with it, and 11 to 27 without. A child that stalls one of two nodes for 4 s and then crashes cost up to about 200 stalls either way, since its count is lost with its owner. The fix was kept.
