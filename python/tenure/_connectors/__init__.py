"""Stand-ins for process pools: `tenure.Executor`, the joblib backend and the Dask scheduler.

- `executor`, `joblib_backend` and `dask_scheduler` are the three. Each sends its calls through a `pool`.
- `pool` gives each call the `callers_state`, and `pool_worker` checks it, with the code of `_state`.
- `script` keeps a copy of the script's globals in a pool's workers, from call to call.
- `only_worker` binds the calls of an `Executor(1)` to one process.
- `worker_exit` and `lost_calls` end a worker and the program as the standard pools do.

This file imports nothing, since every worker loads a few of these modules and most need no other.
"""
