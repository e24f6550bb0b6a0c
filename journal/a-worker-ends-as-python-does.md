# A task waits for its threads, and a worker ends as Python does

## The problem

A worker skipped most of a script's exit, and guessed which parts mattered. It took a digest of what each handler could reach, and ran the handler only if that had
changed (`handler_state`). It closed an archive unless its size and time suggested another writer (`unclosed`). It gave a daemon 5 s, or 60 s while a queue shrank.
Each guess decided what was saved: user-3, remains-2, leads-9, lastlook-6, lastlook-8, relay-5 and curtain-4. In the last, a shared log whose name happened to contain a
worker's process id was taken for that worker's own.

## The rules

1. A task waits for its threads that are not daemons, and raises after 60 s.
2. A task that leaves an archive open raises.
3. A worker runs every handler and finalizer. The driver raises if one of the job's own fails or is lost.
4. A handler may not destroy the files of the driver or of finished tasks.

## Options

### How the worker ends

| Option | Outcome |
|---|---|
| Only `Py_FinalizeEx` | Rejected by reading. It never frees what the runtime's frames and tables refer to, such as an actor. It also clears the modules that would guard a finalizer and report its failure. |
| Handlers, then `PyObject_CallFinalizer` on each live object, then always `Py_FinalizeEx` | Built. 200 tasks with `max_calls=1` took 6.6 s, against 1.3 s at b2aa64cc. Part of that was a walk over all classes, at 13 ms a time. Both touch the pages that a worker shares with its fork server. |
| The same, with a search of the worker's own heap, and `Py_FinalizeEx` only if it has a native module or an open file | Chosen. The search takes 0.3 ms in a new worker, and the 200 tasks took 1.65 s, beside 1.66 s for b2aa64cc a minute earlier. With neither, only memory is left to free. |

`shutdown` with four workers went from 0.054 s to 0.082 s, and from 0.084 s to 0.21 s if each had imported pandas. These are medians of five, on four cores of a busy machine.

Two parts of Python's exit are left out. It does not join an import's threads, or the processes of `multiprocessing`, since a program may stop those in the driver, and no worker would hear of that.

### How a loss is noticed

A node could report each worker that dies with work to do, but then a node's death would need a second path. So the worker tells the driver that work is owed, before its task's outcome,
and again when it is done. What is still owed at `shutdown` was lost.

Only the job's own work counts. Nearly every worker has some library's handler, so counting those would turn each crash into a failed job. A class's `__del__` counts only while
an instance lives, which the class's reference count shows. A class that a later function of the script brings may be found a second late.

### Handlers that only tidy up

That rule failed ordinary programs on spot nodes (exits-42). These ways to spare them were weighed, by reasoning alone.

| Option | Outcome |
|---|---|
| Excuse a lost handler if its copies in other workers wrote nothing | Rejected. The lost worker may be the only one whose tasks left rows. |
| Run the handlers in a fork after each task, with writes denied | Rejected. A fork takes milliseconds, and closing a connection to a server sends bytes too. |
| Excuse every method of an installed package | Rejected. `producer.close` and `workbook.save` would be lost in silence. |
| Run the lost worker's finished tasks again | Not built. It is right for every handler, but the owner would have to keep those tasks' recipes until the job's end. |
| Excuse the handlers that a standard says can save nothing | Chosen. PEP 249 has a connection's `close` roll back. Closing a socket, removing files and shutting an idle thread pool down write nothing. |

Such a handler still runs, and its failure is still reported. It no longer turns each undo into a new worker. A function of the job's that only calls one of these is not recognised, so the row stays for those.

### What a handler may destroy

The study proposed Landlock. It was rejected by reasoning, for two ordinary programs:

- SQLite commits by removing its journal, so `atexit.register(connection.commit)` would fail.
- `atexit.register(shutil.rmtree, scratch)` would fail in each worker, and `shutdown` would raise.

So removals are still skipped, as `early_removals` did, and that file became `exit_guard`. It decides nothing about which handlers run. Native code is covered by the
guard of repeated imports. A command cannot be seen into, so an import's handler may run none.

The second reading found the other direction. If a summary did not exist yet, a worker's handler made it with the tasks' rows, and the driver's then replaced it with none.
Refusing every new file in a worker would refuse one for each process. So a worker tells the driver which files its handlers have made, and the driver's own exit may not replace them.
The driver sees only Python's calls.

### Files of native code

The prototype raised for any file that native code had open, other than a log or SQLite's. That refuses C's own files, which are flushed, and every other database.
Such a file is now closed by the worker's end, and counts as the job's own exit work, so a crash raises.

### Daemons

A worker that takes no more tasks stays while a daemon is in the job's code. A heartbeat would so keep a process for each replaced worker, which can be one for each task.
So a node keeps 128 of them, and ends them if it is short of memory and they use more together than its largest worker. At first it always ended them first, and seeds 2720 and 3231 then killed a small worker for a leaking one.

A thread that is not a daemon, and that a builder or a daemon has started, may outlive its task on purpose. Its worker tells it of the exit, as Python does, and waits for it for 15 s.

Nothing now shows whether a handler refers to what a task has changed. So in a worker with one of the job's handlers, a task's changes to a module are not undone in place, and cost the worker, as all did at b2aa64cc.

## What it costs

- A module's handler repeats in each worker (desk-31, below).
- A module's handler that rewrites one file, such as a summary, used to be skipped if tasks had changed nothing. It now makes `shutdown` raise.
- A job with a handler of its own fails at `shutdown` after any crash or lost node, even if that handler only closes a connection.
- `shutdown` asks every node that has run one of the job's tasks, and waits for a silent one until it is suspected, or for 6 s.

## Proofs

### A module's last line is written by each process (desk-31, curtain-4)

Take a handler `print(*ROWS, "END", file=log)` and a handler `print(*ROWS, len(ROWS), file=log)`. In one process each writes once. With workers, the rows exist only where their tasks ran,
so each worker with rows must run the handler, or they are lost. The handler's bytes reach the file in one write. Nothing in that write shows which of them are rows and which are the
last line: `END` may be a row that a task added, or a separator that each batch needs. Dropping the bytes that the driver's copy also writes would lose a row that two processes both have.
Skipping the handler where tasks added nothing needs a reading of all that it can reach, which native state prevents (relay-5), and still repeats the line elsewhere.
This is a side effect that is merely repeated.

**Way round:** register the handler that writes the last line in the script.

### An installed package's handler is lost with its worker (what is left of user-3)

Two workers have finished a task and then die. In each, a library has registered a handler, which would call native code. One would have sent buffered rows, and the other would have
freed memory. Only running it tells them apart, and running it after each task would close a library that later tasks use. Raising for both fails every job that has imported `logging` and lost a node,
against the promise that a fault costs only time. Running the finished tasks again would repeat all their side effects. The same holds if the worker is killed to stop a later task, since a library's handler may wait for that task.

**Way round:** flush the library in the task.

### A daemon of a finished task (shocks-9, and what is left of lastlook-6)

A task starts a daemon that writes a file now and then, and returns. In one program the daemon is saving that task's rows. In another it is a heartbeat that writes a variable,
which later tasks change. Until the worker has to be replaced, their calls are the same. The first needs its thread to go on, and the second needs it to stop or to follow tasks in other
processes, which a thread cannot. Raising refuses every heartbeat. So one of the two must lose, and tenure keeps the thread, since a lost row cannot be had again. The second is wrong with no
replacement too, as soon as two workers each have such a thread.

For the same reason a task cannot wait for a daemon, which may be endless. So its work ends with its worker: at the job's end as in one process, or sooner in a crash, a drain, a kill for a later task or for room, or at `max_calls`.

**Way round:** do not make a thread a daemon if it must finish. Keep a heartbeat in an actor or in the driver.

## Tests that changed

| Test | Change and reason |
|---|---|
| `an_archive_that_an_import_opens_has_the_rows_of_tasks` | Now `a_task_that_adds_to_an_archive_of_an_import_raises`, by rule 2. |
| `a_worker_puts_its_stream_into_no_other`, `two_long_streams_in_one_file_can_be_read` | They are one test. The task raises, and the driver's stream must be whole. No file is made beside it. |
| `an_imports_exit_handler_runs_where_it_has_rows_to_save`, `a_jobs_last_line_is_written_once`, `what_holds_no_rows_does_not_repeat_a_handler`, `a_finalizer_writes_its_last_line_once` | Renamed. Each process writes its line once, by rule 3. |
| `an_imports_exit_handler_does_not_replace_the_drivers_file`, `a_handler_that_removes_in_a_loop_is_stopped_with_a_warning` | The file is still kept, and the job now fails. |
| `what_a_task_has_left_is_finished`, `a_worker_waits_for_what_a_pools_call_leads_to` | A task now waits for its thread. So in the first a builder starts it, and in the second the rows must be there when the task returns. |
| `a_thread_outlasts_the_crash_of_a_later_task` | It asked for a crashed process to live on. Now the thread's file must be whole after that crash. |
| `an_endless_daemon_does_not_keep_a_retired_worker` | Reversed, and the worker must go once the daemon has ended. Its control had no thread, and its worker is no longer replaced. |
| `a_modules_compressed_log_is_whole_after_the_job` | Renamed. The task raises, by rule 2. |
| Six in which a thread outlives its task, to call the API or to keep a worker | The thread is a daemon. |
| Six in which a drain or a fault meets a thread that waits for the exit | A per-worker object's builder starts the thread, since a task would wait for it. Their assertions and timing are the same. Three were renamed, as follows. |
| `a_drain_waits_for_a_tasks_thread_but_not_for_a_daemon` | Now `a_drain_waits_for_a_workers_thread_but_not_for_a_daemon`. |
| `a_finished_tasks_thread_finishes_its_file` | Now `a_workers_own_thread_finishes_its_file`. It is a fault test, and the second reader accepted the change. |
| `a_tasks_thread_keeps_what_it_uses_through_a_drain` | Now `a_workers_thread_keeps_what_it_uses_through_a_drain`. |
| `naming_each_call_does_not_reset_the_scripts_globals`, `a_disrupted_worker_keeps_what_only_it_holds_behind_a_name` | A task's changes to the script's variables now end with it. The first declares its cache `local`, and the second keeps its handle in a library's module. |
