# Calls and pools, at e9aff426

Tests are in test_calls_and_pools.py. No find needs a fault. Python's paths are in python/tenure. Causes were read in the code.

## 1. lost, wrong: a `multiprocessing.Pipe` end in a call writes into the node's store
- Promise: U3, C10, B1, D30, D31. Trigger: `pool.submit(report, conn)`, which ProcessPoolExecutor and loky support. Also joblib, and a task's global. The Connection is pickled as its bare descriptor number. In a worker 5 is the store's memfd, 6 the spill file, 4 and 8 output pipes, 9 the node's socket. So the damage needs a low number: the second pipe of a script that makes its pipes before `init`. Other numbers gave EBADF or lose the message.
- Seen: `send` succeeds and nothing arrives. An unrelated `put` of ones sums to -4.1e298 with no error, or "cannot be decoded". Control: no pipe; the standard pool.
- Cause: _pickling.py:72 has no case for `multiprocessing.connection._ConnectionBase`, and a worker keeps the store open for writing at a low number.
- Fix: refuse it with TypeError. Move the worker's descriptors high, or close the memfd after mapping it.
- Tests: `given_a_pipe`, `sends_down_a_pipe`.

## 2. wrong: a queued Executor call of over 64 KiB sees later values of its closure and arguments
- Promise: D17; api.md, "A lambda's or closure's own variables are copied with each call". Seen: 0 1 5 5 5 5 for 0 to 5. Control: a small call. (connectors.md 9 saw it for a buffer and did not count it. It is not in BUGS.md.)
- Cause: _pool.py:193 throws the pickle away, and :199 pickles again at the start. Fix: keep it (`put` spills). Test: `queued_call_has_its_closure`.

## 3. wrong: every pool worker is `multiprocessing`'s "MainProcess"
- Promise: D30. Files named after `current_process().name` overwrite each other; `parent_process()` is None and `_identity` empty. Control: the standard pool.
- Cause: `_pool.prepare` sets none of them. Fix: give each worker a unique name there. Test: `process_name_of_its_own`.

## 4. wrong: exit handlers run before an Executor's calls have finished
- Promise: N7, D30. A handler registered with `atexit` after the import of tenure sees 0 of 8 parts. Control: the standard pool, 8.
- Cause: _executor.py:292 uses `atexit`. Fix: R52's (`threading._register_atexit`); this symptom is on 3.11 too. Test: `before_the_programs_exit_handlers`.

## 5. wrong: a script's function that a call returns is a copy with the worker's globals
- Promise: D30. 100 for 200, and `is` or a look-up by it fails. Control: the standard pool. Related to W39 and W311, which are about other routes.
- Cause: _pool.py:309 sends classes back by reference, but not functions. Fix: the same for functions. Test: `function_that_a_call_returns`.

## 6. error: a cancelled task's pool goes on to run all its calls
- Promise: C14. Trigger: `cancel` of a task inside `with tenure.Executor()`, or `with ThreadPoolExecutor()` whose threads call `remote`. 4 of 40 had begun, and all 40 ran. 40 of 40 repeats of the test. Control: a plain loop. Not R26 (earlier tries, finished children).
- Cause: crates/core/src/runner/halting.rs:83 cancels the children so far, and lives.rs:47 the rest only at `Done`. Fix: cancel a child as it is submitted while the slot is cancelled recursively. Test: `starts_no_more_calls`.

## 7. error: one `cancel` raises twice in a task that waits for its child, and cuts its `finally` short
- Promise: C14; api.md, "A running task gets a `KeyboardInterrupt`". `get` raises the child's TaskCancelledError, and the interrupt then lands in the clean-up. 488 of 1,080 on busy cores, 0 of 60 on idle ones. Control: `recursive=False`.
- Cause: halting.rs:83 sends both at once, crates/node/src/workers/worker.rs:130 signals only after the flush, and crates/python/src/channel/mod.rs `answer` returns a reply without looking for an interrupt that came with it. Fix: raise a pending interrupt in place of the read's answer. Test: `run_its_finally_block` (a race, tried 20 times on a busy core; 7 to 19 hit).

## 8. hang: `Executor.shutdown()` in a done callback
- Promise: D30. Running calls never settle, and the program never exits. The standard pool logs "cannot join current thread" and finishes.
- Cause: _executor.py:132 waits for a lock that its own thread holds. Fix: raise or skip the wait on that thread. Test: `callback_shuts_it_down`.

## 9. leak: a caught error of `tenure.dask.get` or `await handle` keeps results
- Promise: B3. Dask's other outputs, or all handles of the awaiting coroutine, are held after 30 s in an idle program (also with the collector on). Control: no error. R69 is 3.12 only; this is 3.11.
- Cause: cycles through the traceback: dask.py:69 `failure`, _futures.py:168 `value`. Fix: `del` them in a `finally`. Test: `freed_after_an_error`.

## 10. error: exceptions lose their class or contents (C16, N6)
- a. A bare TaskError, so `except Rejected` misses, if a method of the script's class mentions a global that the worker has set to a connection. Tasks and Executor. _task_errors.py:130 pickles the class by value with the worker's globals. Fix: by reference, as `_ResultPickler`. Test: `mentions_a_workers_connection`.
- b. A bare TaskError if a base's `__init_subclass__` needs keywords. Without keywords, the made class replaces the program's in its registry. :221. Fix: a first base whose `__init_subclass__` does not call on. Tests: `base_takes_keywords`, `registry_of_exceptions`.
- c. `__init__` runs again on its own message ("trade trade 7 failed failed", once more for each nesting; also pandas's UndefinedVariableError), and `errno` and `filename` of an OSError subclass become None. :75, :200. Plain pickle doubles too. Fix: prefer the parts unless the class has its own `__reduce__`, and carry slots. Test: `arguments_that_it_was_raised_with`.
- d. One attribute that cannot be pickled drops all the others. :75. Fix: pickle each apart. Test: `attributes_that_can_be_pickled`.
- e. No test: the class's own `cause`, `_message` and `function_name` are overwritten (:95), as in jsonschema's ValidationError.

## 11. error: sound programs that the connectors fail (D30, D31)
- a. A `multiprocessing.Manager` proxy raises AuthenticationError in Executor and joblib, on one machine. Fix: send the caller's `authkey` in `Start`. Test: `managers_dict`.
- b. `bag.groupby("desk")` raises "'str' object is not callable". dask.py:32 selects Dask's task shuffle, which needs a function, so after that import it fails under Dask's own schedulers too. Fix: wrap such groupers. Test: `grouped_by_a_key`.
- c. joblib `put`s a whole read-only memmap (_joblib.py:35): ObjectStoreFullError if it exceeds the store, and `.filename` is gone. loky passes its name. Test: `mapped_file_that_is_larger`.
