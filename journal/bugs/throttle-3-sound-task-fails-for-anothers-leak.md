# throttle-3: a sound task uses up its retries on another job's leak

## How it showed

A tester of the day's fixes to the core found it. A task of priority 0 makes one `put` and then leaks. At each of its four tries, the node first kills another job's task of 300 MB, even one of priority 10. That task then raises `OutOfMemoryError`.

## Cause

Since 97cafd25, a worker that owns a result is spared while any other task can run again, whatever their priorities (`task_to_kill`). The neighbour's kill uses a retry, and it starts again together with the leak's next try. Before, only the leak was killed.

## Fix

A node remembers the last 64 functions whose tasks it had to kill in the last step. When one of them is to blame again, it goes before smaller tasks of its own or a higher priority.

The neighbour still loses one retry at the first shortage on each node, even at a higher priority, since owners of results go last. From reading, an actor that leaks is spared at each of its restarts, so it can still use up a neighbour's retries. The rule runs only when memory is low, and was not timed.

## Tests

`outlasts_another_jobs_leak`.
