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

None yet. Seed 4544 shows it at 55b8aa4a. It passes since the fixes to K43, K44 and K45 were merged, though they do not touch this cause.
So the bug is taken to be open, and needs a scripted case.
