# tape-9: a result cannot be rebuilt if a cached function or a builder has called a task

A tester of the clients and connectors found it at 1acf5991. Its kind is: lost data, with an error, on default settings.

## How it showed

A task uses a `functools.cache` function, a memo or a per-worker object that gets its value from a task. It then calls a task that draws from a global generator. Its node dies.

The task first ran in a worker that had the cached value, and is rebuilt in one that lacks it. Its child then draws other numbers, so reads of the ready result raise `NondeterministicTaskError`.

It breaks B1, R1 and S8 (a rebuild repeats each task's stream).

## Cause

`next_child` in `crates/python/src/worker/activity.rs` numbers a child by the count of calls in the attempt. That count includes the calls of a cached function or a builder, which only a cold worker makes. It is the same counter as in the known witness-6, but needs no threads and no batch. The known pricer-3 is a cached function that itself draws.

## Fix

None yet.

## Test

`test_a_result_is_rebuilt_in_a_worker_with_empty_caches` in `tests/rebuilds/test_streams_of_children.py`. The control, which passes, has no cache.
