# R65: a handle in a module's variable leaks its value and its workers

Found by a tester, in the review of e9aff426.

## How it showed

`config.MARKET = tenure.put(...)` in a loop leaks every value, and workers for each: 188 on 2 CPUs.

## Cause

Files and lines are those of e9aff426.

- [holding 2](../finds/holding.md#2-a-handle-in-a-modules-variable-leaks-its-value-and-its-workers-until-the-job-ends): each value makes a worker group, and _changes.py:565-586 `enter_group` keeps the handles in the module, `_kept` and `inherited`. node/mod.rs `tick` retires only a worker whose `holds.is_empty()`. Nothing ends a group that is not stateful.
- [attempts 4](../finds/attempts.md#4-a-handle-in-a-modules-variable-is-never-freed-and-each-leaks-a-worker): each value gets a group of workers. The runtime's own copy of the variable holds the handle, and node/mod.rs:511 never retires a worker that holds one.

## Fix

A worker tells its node which handles came with its group's changes (`Request::GroupHandles`). The node retires such a worker once it
has been idle for 10 s, whatever it borrows, if it owns nothing and has no thread. No node can know that a group will get no more calls, and
none needs to: a later call or a rebuild starts a new worker, from a function that has the handles itself.

Any other worker that borrows stays, since a later task can reach a handle that an earlier one has left in a variable. Only a crowded node
retires the idle ones of a group, which bounds their number. A worker that has pickled a borrowed handle other than its group's
always stays while it borrows, since it may have the only hold behind that name.

The caller drops its own patches by the timer of [R68](R68-handles-in-deleted-globals.md). See also [the table](../where-the-runtime-holds.md).

## Tests

`pytest tests/bugs -k "variable_used_to_hold or variable_no_longer_has"`, and the first three tests of `tests/bugs/test_letting_go.py`.

## Cost

A job with a handle in a module's variable starts new workers after a pause of 10 s, and loses what the old ones had cached.
The protocol has one more request.

## Review

The cases are in `tests/bugs/test_pauses_and_puts.py`.

- **Mended.** A call whose arguments took over 10 s to pickle never returned: the caller's patches expired meanwhile, so it started again. They now last until the call ends (`slow_to_pickle`).
- **Mended.** Retiring a worker that borrows lost a future's callback, and killed a subprocess, that a task had left. Those now keep a worker that has handles, as threads do (`has_left_running`).
- **Mended.** A worker that owned a result, such as a `put` that its task had returned, was not retired, and kept its group's values (`owns_a_small_one`). It is now retired, and its node keeps its results. One that has pickled a handle still stays.

A group's number was the same after each expiry.
