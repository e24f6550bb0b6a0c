# flush-1: a thread closed a file while its worker looked at it

## How it showed

`heartbeats_do_not_keep_a_worker_for_each_task` failed once in the full CI. A sound task raised `FileNotFoundError` for `/proc/PID/fd/8`.

## Cause

After the fix of dawn-1, a worker resolves the path of each open file as a task ends. `os.path.realpath` raises if another thread closes the descriptor between its two system calls.

## Fix

The worker reads the link once, and a closed descriptor has no path.

## Tests

No test forces the race.
