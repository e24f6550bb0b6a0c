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

## Review

Somebody who did not write the fix broke it on real processes. A worker counted as idle as soon as its function had returned, though it then drops the task's arguments and result.
A finalizer that submitted a task was let through in the backup and in the straggler, so **the child ran twice**. The simulator has no such step.

A worker is now idle only once it has posted the attempt's end. `test_a_backup_may_not_submit_from_a_finalizer…` in `tests/test_backups.py` fails without that.
A thread that a backup leaves running can still submit after the attempt has ended, as it could before.
