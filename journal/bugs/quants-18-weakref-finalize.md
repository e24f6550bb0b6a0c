# quants-18: a worker never runs `weakref.finalize` at its end

**Found by** a tester of the clients.

**How it showed.** Rows that `weakref.finalize(writer, save, rows)` saves at a script's exit were lost.

**Cause.** Workers run no exit handler that the standard library has registered.

**Fix.** A finalizer whose callback is a function or method of the job's counts as an exit handler. Each finalizer costs one more Python call, which was not timed.

**Test.** `test_a_worker_runs_the_finalizers_that_a_scripts_exit_would`.
