# Standing in for a process pool

**Problem.** An `Executor`'s initializer set a global of the script, and the calls saw `None`. A script's functions are
pickled by value, and each copy brings its own globals. joblib's initializer was dropped, and Dask's results were read-only.

Running one script under `ProcessPoolExecutor` and under `Executor` is now a test. Reading the libraries' behaviour against
ours found more of the kind: an initializer's class attributes were overwritten by each call, a result overwrote the
caller's own class, calls were unpickled before the initializer had run, exceptions had another type and text, `sys.exit`
in a call crashed the worker, Dask's tasks got read-only inputs, and writes to a `numpy.memmap` under joblib were lost.

**Options for globals.** Only the last was built.

| Option | Fault |
|---|---|
| Run the script again in each worker, as `spawn` does | A notebook has no script, and one without a main guard would start jobs. |
| The first value that a worker sees stays, as after `fork` | If the caller changes a global, the answer depends on which worker runs the call. |
| What the initializer uses or a worker assigns stays, and the rest follows the caller | A container that only calls fill is empty at each call. For a cache, that costs only time. |

It relies on the shape of cloudpickle's reductions of functions and classes. The comparison with a real pool will fail if
that changes.

**Dask** keeps its results in the ordinary form, so that rebuilds are still verified, and copies read-only arrays as a task
or the caller receives them. That costs a pickling and a copy for each input.

**A wrong guess.** Loading a call after the initializer looked harmless, but an existing test then found four values that
were never freed. The import of Dask now happened under a Python frame that held views of the store, and that frame outlived
the call. The frames now drop their views.
