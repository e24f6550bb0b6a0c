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

**In the caller**, one timer (`_expiry.py`) empties each cache that has handles, once no call has used it for 5 to 10 s: a function's pickle, its
watch and its templates, and the caller's patches. A function's pickle stays while its watch shows no change and it has no handle of a module's,
since the function itself then holds them all. Pending tasks and recipes have holds of their own.

See also [the table](../where-the-runtime-holds.md).

## Still open

**In a worker**, garbage is collected only between tasks. Collecting it on another thread was built, and undone: SQLite refused a finalizer's commit there, and a lost write is worse than a late release.
Left to try: break the cycle of a function's globals when the worker drops that function.

## Tests

`pytest tests/bugs -k "script_has_deleted or during_the_workers_next_task or drops_the_global or no_cache_of_the_runtime"`.

## Cost

What a function with handles mentions is read every 5 s. If the modules' changes have handles, they are compared again after a pause in the calls, and the function is pickled again.

## Review

With the timer's period at 2 ms, three threads made 3,240 calls while they replaced and dropped handles, and every answer was right. Two regressions were found, and have been mended as above. They are in `tests/bugs/test_pauses_and_puts.py`:

- A function that is pickled again after a pause is newer than its own earlier results. So a chain loses what its tasks did to a class: it counts 1, 2, 1, 2 (`after_a_pause`).
- SQLite refuses the commit of a finalizer that runs on the collector's thread (`finalizer_commits`).

A task that has called a function with handles also has the timer's thread for 10 s, which a loop on `threading.active_count()` waits for. [R65](R65-handles-in-a-modules-variable.md#review) has a hang that was mended.

A second review dropped handles from a global, an array of objects, a reducer and a `put` value's global, and all were freed. It left these:

- A regression, since mended: the timer's thread lasted while the handle was in use, so that loop on `threading.active_count()` never ended. In a task it now stops (`no_other_threads` in `tests/bugs/test_kept_workers_and_pickles.py`).
- A regression, since mended: the timer runs the `__getstate__` of the function's variables on its own thread. If that raised there, as SQLite does, the pickle went and a chain's count started again.
  The timer now keeps a pickle that it cannot compare (`needs_its_own_thread` in `tests/bugs/test_pauses_and_puts.py`).
- A handle in a subclass that the script had deleted was still held after 22 s, where the function calls `__subclasses__`.

## Review of the outcome

The timer's new comparison was read, and nothing was found. No further program was run.
