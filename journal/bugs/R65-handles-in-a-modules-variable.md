# R65: a handle in a module's variable leaks its value and its workers (open)

Found by a tester, in the review of e9aff426.

## How it showed

`config.MARKET = tenure.put(...)` in a loop leaks every value, and workers for each: 188 on 2 CPUs.

## Cause

Files and lines are those of e9aff426.

- [holding 2](../finds/holding.md#2-a-handle-in-a-modules-variable-leaks-its-value-and-its-workers-until-the-job-ends): each value makes a worker group, and _changes.py:565-586 `enter_group` keeps the handles in the module, `_kept` and `inherited`. node/mod.rs `tick` retires only a worker whose `holds.is_empty()`. Nothing ends a group that is not stateful.
- [attempts 4](../finds/attempts.md#4-a-handle-in-a-modules-variable-is-never-freed-and-each-leaks-a-worker): each value gets a group of workers. The runtime's own copy of the variable holds the handle, and node/mod.rs:511 never retires a worker that holds one.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The 2 cases of R65 in `tests/bugs/open.txt`, from `test_attempts.py` and `test_holding.py`. `pytest --runxfail tests/bugs -k "variable_used_to_hold or variable_no_longer_has"` runs those and their controls.
