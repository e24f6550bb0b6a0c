# R151: A command that a call has started is killed when its pool ends (open)

Found by a tester, in the review of 2abdb65e.

## How it showed

A call starts `subprocess.Popen(...)`, say to compress or upload its output, and returns. When the Executor is shut down, or a Dask graph ends, the command is killed with no word, though the job goes on. It finishes under the standard pool, loky and Dask's synchronous scheduler, and after a plain task or joblib's call.

No fault is needed. It breaks D30, D31.

## Cause

Files and lines are those of 2abdb65e. The cause was read in the code.

`bury` (`crates/node/src/wire/fork_server.rs:273`) kills a worker's process group even after an orderly exit. A pool's worker is retired whatever processes it has (`_worker._has_work`), and `_pool.finish` waits only for threads and for `multiprocessing`.

## Proposed fix

Leave the process group of a pool's worker that has exited in order until its job ends, or warn of each process that is killed.

## Tests

The cases of R151 in `tests/bugs/open.txt`, from `test_everyday_scripts.py`. `pytest --runxfail tests/bugs -k "command_that_a_call_has_started"` runs those and their controls.
