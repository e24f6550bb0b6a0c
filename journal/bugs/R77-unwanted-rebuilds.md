# R77: a rebuild that nobody wants is never called off

Found by a tester of the core, at e9aff426.

## How it showed

A rebuild that nobody wants any more is never called off. It keeps its inputs in memory, or runs a whole chain for nobody.

## Cause

Files and lines are those of e9aff426.

- [owners 3](../finds/owners.md#3-a-rebuild-that-nobody-wants-any-more-is-never-called-off): `owner/table.rs:549-566` sweeps an unheld result but never ends its task's rebuild run, whose cover holds the inputs (`owner/tasks.rs:455`). `owner/failing.rs:231` ignores `cancel` for a rebuild.

## Outcome

Fixed. When the last of a task's results is released, its rebuild ends (`call_off_if_unwanted` in `owner/starting.rs`). That releases its inputs, so their rebuilds end in turn.

A rebuild that has been sent to a node goes on until it ends, since it may have left a file half written. So one whose node then dies still keeps its inputs until another node fits it.

## Tests

`nobody_wants`, in `tests/bugs/test_owners_under_faults.py`.

## Review

Four random jobs of about 1,000 tasks each ran on real nodes, which were killed or paused over 20 times in each. They had shared histories, two outputs for each task and nested reads.
Readers timed out or were cancelled, their handles were dropped, and their names or relatives were read at once. Every value was right, no node exited, and the stores emptied. Nothing was found.
