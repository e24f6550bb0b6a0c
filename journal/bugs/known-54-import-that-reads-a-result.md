# known-54: a module that calls `get` as it is imported never finishes

**Found by** a reviewer, as one of several leads on hangs.

**How it showed.** A module submitted one of its own functions at import, and read the result.

**Cause.** The task's worker imported the module to find the function, and so submitted the task again, without end.

**Fix.** A worker that is repeating an import sends that module's functions by value, so their workers need not import it.

**Cost.** Each worker that imports such a module still runs its tasks again.

The two leads on drains did not reproduce: a task that leaves open an `Executor` with large `initargs`, and doubted values behind a slow link. No code was changed for them.

**Tests.** `test_a_module_that_reads_a_result_as_it_is_imported_ends`, `left_open_an_executor`, and the simulator's `drains_behind_a_slow_link`.
