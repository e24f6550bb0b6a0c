# R151: A command that a call has started is killed when its pool ends

Found by a tester, in the review of 2abdb65e.

## How it showed

A call starts `subprocess.Popen(...)`, say to compress or upload its output, and returns. When the Executor is shut down, or a Dask graph ends, the command is killed with no word, though the job goes on. It finishes under the standard pool, loky and Dask's synchronous scheduler, and after a plain task or joblib's call.

No fault is needed. It breaks D30, D31.

## Cause

Files and lines are those of 2abdb65e. The cause was read in the code.

`bury` (`crates/node/src/wire/fork_server.rs:273`) kills a worker's process group even after an orderly exit. A pool's worker is retired whatever processes it has (`_worker._has_work`), and `_pool.finish` waits only for threads and for `multiprocessing`.

## Fix

A pool's worker that ends in order, while its process group has other members, exits with `LEAVES_COMMANDS`. The fork server then spares that group, and hands its lifeline to the node.
The node closes that, which kills the group, when the job's driver is dead or the node stops (`workers/leftovers.rs`). Two small processes read what the commands print, since a write would otherwise kill them.

## Outcome

Fixed for commands. A group is still killed if it has a fork with a view of the store, which would read other values once its worker's pins had gone (`view` in `test_left_commands.py`).
What a command prints after its worker has gone is dropped, and its memory is not counted. A drain does not wait for it, as it does not for a plain task's.

## Forks with views

The node now keeps such a worker's pins until its process group is empty, as it does for a worker that cannot be killed (`Event::Lingering`). Its holds end at once. So no group is killed for its views,
and the scan of `/proc/PID/maps` is gone.

We first kept the pins only if the worker knew of a living fork with a view, which took a second exit code. But a fork that has closed its descriptors, or that native code has made, would have read other values
with no error. The cost of keeping them always is that a view which a pool's worker still has in a variable stays in memory for as long as that worker's commands run.
`test_a_left_forks_view_keeps_its_bytes_until_that_fork_ends` checks the bytes, and that they are freed afterwards.

## Tests

They are in `test_everyday_scripts.py`. `pytest --runxfail tests/bugs -k "command_that_a_call_has_started"` runs those and their controls.

## Review

No regression was found. The commands and their two readers ended when the driver exited or was killed, with its pools shut down or open, and when the node was drained or killed, also after the fork server's death. They held no descriptor of the runtime's.
While a cluster has no head, a node does not learn that a job has ended, so its commands go on.
