# S15: a worker was killed for a call that was made before its backup attempt began

## How it showed

Simulator seeds 45671 and 47673, at 0ba92a8c. A thread that an earlier task had left running submitted a task, just as the node assigned a backup attempt to that worker. The worker was killed, and the thread with it.

## Cause

A backup attempt may not submit tasks, and is killed if it does. The node took every call after the assignment for the backup's, though the worker had yet to begin that.

## Fix

A call says whether its process was running any task (`Caller::Idle`). If not, it is no attempt's call. Once the backup has begun, a call by any thread still ends it, since the backup may be using an older thread pool.

## Tests

`a_stray_threads_call_does_not_kill_a_worker…` in the simulator's `cases/backups.rs` fails without the fix. Both seeds pass with it. None was replaced.

## Cost

None. The new value passes only between a node and its own workers.
