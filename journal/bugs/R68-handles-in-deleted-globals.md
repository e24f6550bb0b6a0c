# R68: a handle in a global stays held after `del` (open)

Found by a tester, in the review of e9aff426.

## How it showed

A handle in a global stays held after `del`, and in a worker through its next task.

## Cause

Files and lines are those of e9aff426.

- [holding 6](../finds/holding.md#6-a-scripts-global-that-is-deleted-stays-held-by-every-remote-function-that-has-mentioned-it): _remote.py `_Function._pickled` keeps the `Code`, with its handles, and the watch. They are refreshed only in a call.
- [holding 8](../finds/holding.md#8-a-finished-tasks-globals-hold-its-handles-for-as-long-as-the-workers-next-task-runs): the runtime's copy of the script's globals is a cycle, and python/src/worker/mod.rs `serve` collects only between tasks.
- [client 10](../finds/client.md#10-a-handle-in-a-global-stays-held-after-the-script-drops-it): `_Function._pickled`, `RemoteFunction._template` and the Watch keep it until the next call. Fix: put functions with handles on W85's timer, and drop their templates there. Test: test_result_is_freed_when_the_script_drops_the_global_that_had_its_handle.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The 3 cases of R68 in `tests/bugs/open.txt`, from `test_client.py` and `test_holding.py`. `pytest --runxfail tests/bugs -k "script_has_deleted or during_the_workers_next_task or drops_the_global"` runs those and their controls.
