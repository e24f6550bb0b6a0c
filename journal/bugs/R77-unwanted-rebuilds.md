# R77: a rebuild that nobody wants is never called off (open)

Found by a tester of the core, at e9aff426.

## How it showed

A rebuild that nobody wants any more is never called off. It keeps its inputs in memory, or runs a whole chain for nobody.

## Cause

Files and lines are those of e9aff426.

- [owners 3](../finds/owners.md#3-a-rebuild-that-nobody-wants-any-more-is-never-called-off): `owner/table.rs:549-566` sweeps an unheld result but never ends its task's rebuild run, whose cover holds the inputs (`owner/tasks.rs:455`). `owner/failing.rs:231` ignores `cancel` for a rebuild.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The 2 cases of R77 in `tests/bugs/open.txt`, from `test_owners_under_faults.py`. `pytest --runxfail tests/bugs -k "nobody_wants"` runs those and their controls.
