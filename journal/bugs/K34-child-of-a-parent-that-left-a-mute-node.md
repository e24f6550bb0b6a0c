# K34: a child waited beside its parent's idle node (open)

No value was wrong.

## How it showed

Simulator seed 4544 broke `NoStarvation`. A task was ready for 7 s while its owner's node was idle. The seed passed on two branches before they were merged.

## Cause

The head died before it had welcomed a new node, which then did not answer ([S23](S23-lost-welcome.md)). The parent was sent there, and then ran elsewhere.
Its children inherited that node as lost. Such a child keeps away from its parent's node for 10 s, unless the lost node answers (`owner/poison.rs`).
That much is in the trace. The oracle probably counts no strike, since that node had no fault.

## What was tried

No fix was tried.

## Tests

`a_child_soon_uses_the_idle_node_of_a_parent_that_has_returned`, in the simulator's `cases`, is expected to panic. It scripts the same fault, and a child
waits beside its owner's idle node. It replaces a test that ran seed 4544, which stopped showing the bug when the fixes to K43, K44 and K45 were merged.
