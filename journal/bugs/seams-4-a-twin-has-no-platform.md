# seams-4: a handed-over chain is rebuilt on an unlike machine

## How it showed

A reviewer of the core's design found it. A dropped step of a handed-over chain was rebuilt on an unlike node, though a like one was idle. The read raised `NondeterministicTaskError`.

## Cause

A graft did not say which kind of platform had made a value. A twin took the kind of the node that had its bytes, and one with only a recipe had none.

## Fix

The record of the original's first run has a fingerprint of that kind, and `first_runs::adopt` enters it.

## Tests

`rebuilt_on_its_own_kind_of_node`.

## Cost

A graft carries about 20 more bytes for each finished task.
