# R68: a handle in a global stays held after `del`

Found by a tester, in the review of e9aff426.

## How it showed

A handle in a global stays held after `del`, and in a worker through its next task.

## Cause

Files and lines are those of e9aff426.

- [holding 6](../finds/holding.md#6-a-scripts-global-that-is-deleted-stays-held-by-every-remote-function-that-has-mentioned-it): _remote.py `_Function._pickled` keeps the `Code`, with its handles, and the watch. They are refreshed only in a call.
- [holding 8](../finds/holding.md#8-a-finished-tasks-globals-hold-its-handles-for-as-long-as-the-workers-next-task-runs): the runtime's copy of the script's globals is a cycle, and python/src/worker/mod.rs `serve` collects only between tasks.
- [client 10](../finds/client.md#10-a-handle-in-a-global-stays-held-after-the-script-drops-it): `_Function._pickled`, `RemoteFunction._template` and the Watch keep it until the next call. Fix: put functions with handles on W85's timer, and drop their templates there. Test: test_result_is_freed_when_the_script_drops_the_global_that_had_its_handle.

## Fix

**In the caller**, one timer (`_expiry.py`) empties each cache that has handles, once no call has used it for 5 to 10 s: a function's pickle, its
watch and its templates, and the caller's patches. It does not ask whether the program still has the handle. If so, the program
holds it, and the next call pickles it again. Pending tasks and recipes have holds of their own.

**In a worker**, the collection that is due 5 s after a task is made by another thread after 10 s, if the next task is still running
(`worker/collection.rs`). See also [the table](../where-the-runtime-holds.md).

## Tests

`pytest tests/bugs -k "script_has_deleted or during_the_workers_next_task or drops_the_global or no_cache_of_the_runtime"`.

## Cost

A function that has handles is pickled again after a pause in its calls, and the modules are compared again if their changes have any.
A task of over 5 s may be stopped once for a collection, in which finalizers run on another thread, even if it has disabled the collector.
