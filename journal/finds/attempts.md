# The life of a task, at e9aff426

Tests: test_attempts.py. It gave 13 failed and 10 passed (every control), in 3 runs of 3.
Promise ids are those of check/PROMISES.md. Paths are under crates/core/src unless they say otherwise.
Causes were read in the code and agree with the controls. No patched build was used.

## 1. One killed node makes tasks on a SURVIVING node return wrong values
- Kind: wrong answer with no error.
- Promise: docs/guarantees.md: "Killing, pausing, cutting off or restarting a node or the head costs time, never a right answer." Brief: "result values may not differ".
- Trigger: nested tasks, default options, kill -9 of the parent's node while a child fills a table on first use (`if not TABLE: for ...: TABLE[k] = ...`), in a module or in the script. The guide blesses this: later calls see "a table that they loaded". The window is the load.
- Seen: total 22 to 24 in place of 100, 8 runs of 8 (module and script). With default placement and no pinning (3 nodes, one killed): 2 kills of 6 gave wrong results, 15 of 20 and 4 of 20, also among tasks submitted after the kill.
- With no fault: one call of a joblib `Parallel` raises, the backend cancels the rest (python/tenure/_joblib.py:78), and the NEXT `Parallel` returns [21, 21, 21, 100]. 5 of 5. loky is right. That breaks D31.
- Control: no kill is right (4 of 4, and 2 of 2 unpinned).
- Cause: runner/halting.rs:95 sends an orphan a KeyboardInterrupt that the program never asked for. crates/python/src/worker/performer.rs takes that for `Abandoned`, and the worker serves on. Only imports are protected (_worker.py `_is_importing`).
- Not known: no README row or journal page has it. L7 is about the signal reaching other tasks.
- Fix of the class: a worker into which the runtime has thrown an exception takes no more tasks. Kill it with Doom::Stopped after its clean-up; the node already inherits its table. Inferred to need the same: a user's `cancel`, an ObjectStoreFullError from `put`, a rebuild's passing error.
- Tests: test_a_killed_node_does_not_change..., test_a_failed_joblib_run...

## 2. With no fault, the steps of a chain run many times
- Kind: other broken promise (and a wrong result if steps have effects).
- Promise: docs/guide.md: "With no fault and default options, a task that is making progress runs once, however long it takes." (F1, B10.)
- Trigger: plain use. `parts = split.remote()` returns a list of handles, and `state = step.remote(state, parts)`. Or a step carries a handle that is still pending.
- Seen: 4 chains of 50 steps: 3,323 runs in 42.4 s, against 200 in 2.7 s. 30 steps: 149 to 184 runs, up to 8 of one step, 8 of 8. A chain that adds 1 to a file's balance 30 times returned 108, 95 and 84. With outputs under 1 KB it is milder (198 runs of 160).
- Control: the same list made by the driver: every step once.
- Cause: owner/starting.rs:396 withholds followers only if the leader has a borrowed handle of its own (`has_borrowed_handles`, tasks.rs:426). But ending.rs:228 also keeps outputs if a handle leads to another owner's, or is unfinished. The result is then `Securing`, `vouch_for` (ending.rs:322) is false, and `restart_followers` voids the whole lane without stopping it. Each step does that again. For small outputs the cause is inferred: runner/slots.rs:345 gates an outcome after the worker has gone on.
- Not known: K83 needs a pause, and is fixed.
- Fix of the class: follow only a leader all of whose handles are `is_self_contained`. Better, let a follower's outcome wait for its leader's securing rather than be void, and send Stop to a void lane.
- Test: test_each_step_of_a_chain_runs_once_with_no_fault

## 3. After a 4 s pause of a node, a job that ends well leaves its finished file cut short
- Kind: lost data (corrupt file), no error.
- Promise: docs/guide.md: an attempt that "comes back before the job ends, `shutdown` and the script's exit wait for it". F2: "a job that ends well leaves neither half done, wherever the runtime can still reach it". E6, G8.
- Trigger: a task computes, submits a child that writes a file with Python's `open`, and returns its handle. Its node is paused for about 4 s (no verdict). The script ends while the late child writes.
- Seen: 4 to 9 rows of 100, for good, 5 of 5. If the parent waits for its child, the file is short only for a while (1 of 1).
- Controls: the task writes the file itself: whole, 5 of 5. No pause: whole, 1 of 1.
- Cause: runner/long_runs.rs:37 `allows_submit` lets an attempt that is already `Halt::Obsolete` submit. The child's lease comes from the parent's own node, and owner/repeats.rs `on_job_ending` counts only the parent as a repeat.
- Not known: W70 is native code, or a child "that it had already started" or on its own side of a cut. Here every node is in reach, and the child is submitted after the stop has come.
- Fix of the class: a submit waits for a lease as a subprocess does; descendants of a repeat count as repeats.
- Test: test_a_late_attempt_leaves_a_finished_file_whole

## 4. A handle in a module's variable is never freed, and each leaks a worker
- Kind: other broken promise (unbounded leak of memory and processes), no fault.
- Promise: brief: "Within 30 seconds of the last live reference disappearing ... its memory is reclaimed." (B3.)
- Trigger: `config.MARKET = tenure.put(...)` in a loop, with a task that reads it.
- Seen: after 40 s, 20 of 20 values in shared memory and 23 processes on a node of one CPU, 4 of 4. With 40 values, 43 processes. `explain`: "Held by 1 handle in a worker ... which is idle".
- Control: the same in a global of the script: all freed, 4 of 4.
- Cause: each value gets a group of workers. The runtime's own copy of the variable holds the handle, and node/mod.rs:511 never retires a worker that holds one.
- Not known: W88 and W178 are the cost of starting workers; those retire.
- Fix: retire an idle worker that owns nothing and has no threads, whatever it borrows; or end a group when its changes are superseded.
- Test: test_handles_that_a_variable_no_longer_has_are_reclaimed

## 5. Finished results are lost if their worker had cached what it loaded by name
- Kind: lost data. Promise 1 (B1, C1, E1): "returns exactly the bytes its deterministic task produced, even after every node holding a copy has died".
- Trigger: `@functools.cache` on `tenure.get(pickle.loads(name))`; the original is let go; one node restarts.
- Seen: results that had been read fail with ObjectFreedError, 5 of 5. Control, with no cache: right, 5 of 5.
- Cause: `loaded_names` is per task (crates/python/src/worker/activity.rs:113), so only the first task on each worker is kept.
- Akin to outside finding 2, but there is no child, so passing a child's reach up does not cure it.
- Fix: once a worker has loaded a name, all its later tasks report Reach::Names.
- Test: test_results_outlast_a_pickled_handle_that_their_worker_had_cached

## 6. A deterministic result is lost if an ancestor has `verify=False`
- Kind: lost data. Promise 1. The guide advises `verify=False` "if either value will do", and for Polars.
- Seen: after one restart, a result that had been read raises NondeterministicTaskError, which blames the deterministic task. 4 of 4. Control (seeded input): right, 3 of 3.
- Cause: owner/ending.rs `prospect` takes a recipe that leads to an unverified task for a sound one. C12 may be read to allow the error; no page describes the case.
- Fix: keep a verified task's unverified input, or its output, as for a borrowed input.
- Test: test_a_deterministic_tasks_result_outlasts_an_input_with_verify_off

## 7. A killed node uses up the retries of a task with `timeout=`
- Kind: other broken promise. docs/api.md on max_retries: "A lost node or a rebuild never counts" (C8, U1, F3). But the guide says that the limit "includes time spent in `get`", so two promises meet.
- Seen: a task of milliseconds with timeout=2 reads a finished result inside a list, whose rebuild takes 15 s. TaskTimeoutError for good after 4 tries, 3 of 3 on one node. On two nodes 1 of 2, presumably since a replica can save it. Control (no kill): right.
- Cause: runner/time_limits.rs:36 stops the clock only for leases. K43 was the like for disks.
- Fix: stop the clock while a read waits for a rebuild.
- Test: test_a_lost_node_does_not_use_up_the_retries_of_a_task_with_a_time_limit

## 8. `cancel` misses descendants
- Kind: other broken promise. docs/api.md: "With `recursive`, so do the tasks that it submitted" (C14).
- Seen: the children of an earlier try, and a grandchild whose handle a finished child returned, still run 5 to 7 s later. 5 of 5 each. Control: stopped.
- Cause: `worker.children` lasts only as long as the attempt (runner/lives.rs `on_done`, halting.rs).
- Fix: record each child's parent in its owner's table, and have the owner tell every node that ran an attempt.
- Test: test_cancel_stops_all_the_tasks_that_descend_from_the_cancelled_one

## 9. `retry_exceptions=[Cls]` is silently ignored if a method of the script's class mentions a handle
- Kind: other broken promise (C8), rare. Seen: 1 run in place of 4, 4 of 4. Control: 4 runs.
- Cause: crates/python/src/worker/function.rs:144 loads the classes with no handles, and takes the failure for no match.
- Fix: send the handles, or raise at the call.
- Test: test_retry_exceptions_covers_the_class_that_it_names
