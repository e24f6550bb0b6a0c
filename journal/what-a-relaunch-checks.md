# A worker finishes what it holds, and a relaunch goes by evidence

## The problem

In 21 finds (dawn-1 to dawn-21), scripts lost rows, published an empty report or mixed two days, and nearly all ended with status 0. A relaunch trusted whatever it had not seen harmed, and a worker's end skipped parts of a script's exit.

To compute a name again is safe only if its writes replace. If they add, as appends and inserts do, it doubles them. So a name is computed again only on evidence of a loss, and a partial loss raises.

## The rules

1. A worker finishes what it holds. If a handler, a process or a pipe is cut short, `shutdown` raises.
2. A name's record has all that its tasks used.
3. A name is judged after its inputs, and the loss of a shared file is stored.
4. A database goes by each table's highest row id.
5. A function that wrote a database, and changed only files, is skipped while those are exactly as it left them.
6. A grown file or a missing folder does not count against a name that has appended or inserted.

A tester found eight regressions in the first form of these rules. The pages morrow-1 to morrow-8 in `bugs/` say what each has changed.

## Options

| Question | Option | Outcome |
|---|---|---|
| When a saved name is safe | Only if the kernel's counts prove it, or the launch has changed no file | Rejected in a prototype. The counts miss renames and mappings, and one status file doubled every append in three sound scripts. |
| | Check every skipped name again at the end | Rejected in a prototype. A script that merges its parts and removes them failed in `finish_run`. |
| How a worker ends | A real finalization | Rejected in a prototype. Python frees nothing that Rust holds, and a thread that only the driver stops took `shutdown` from 0.1 s to 90 s. |
| A task's `multiprocessing.Process` | The task waits for it | Built, and undone. It failed `a_finished_tasks_process_outlasts_the_cancel_of_another_task`, whose program was right before. |
| | The worker owes it, and waits for it as it ends | Chosen. A crash meanwhile makes `shutdown` raise. |
| A tar stream | Count every bare descriptor as owed work | Rejected by reasoning. A lock file would fail a sound job after a lost node. |
| | Give the stream a file object, so that it counts as an archive | Chosen. |
| A plain input that may clear the files | Always wait for it | Rejected by reasoning. Names that each have a slow input would run those one by one, and be computed again once the launch's patience was spent. |
| | Wait until 5 s are lost, and then let the handle look again | Chosen. A loss that is found late raises, and the next launch mends it. |
| The files of a child process | Compute its name again if the script has removed any file that no record explains | Not built. An old lock file would cost every name that runs a command, and double their appends. |
| | A process that is forked, or that `multiprocessing` spawns, reports its own writes | Chosen (dawn-8). |
| What the script's command reads | Any file | Rejected by reasoning. Running `date` between two names would cost those that share a file. |
| | The paths that it names | Chosen. |
| A function that only wrote files | Skip it whenever those stand | Rejected. In the prototype it changed which download two existing tests see. |
| | Skip it if one is a database that this launch has not changed | Built, and undone. It skipped a function that clears a table (morrow-1). |
| | Skip it only if one is a database, and all are as it left them | Chosen. Any other file is usually replaced, so a second call does no harm. |
| A function that inserts rows and must be called | Raise before the call | Not built. Row ids also rise for `insert or replace`, and for a function that first deletes its own rows. The manual advises those, so the error would refuse sound jobs. nights-54 stays open for this case. |

## Counter-examples

These come from reasoning, and none has a test.

- A script moves the tasks' rows to another table as it ends, and is killed. If its relaunch writes to that database before the names come up, the rows count as lost, and are moved twice.
- Tasks that write to different tables at the same moment each get a record for both. If one table is then cleared, the launch raises where it could have computed some names again.
- A module keeps a log open that is not `logging`'s. It now counts among the files of each name that writes to it, so a launch that starts it afresh computes those names again, as resume-55 says of other logs.

## What it costs

These are seconds for the tasks of one name, with two CPUs on three cores of a busy machine. The two builds ran alternately, three times each. The new one also has the other changes of that day.

| Tasks | 1acf5991 | Now |
|---|---|---|
| 20,000 that do nothing | 1.15 to 1.23 | 1.29 to 1.32 |
| 2,000 that each write a file | 1.33 to 1.49 | 1.79 to 1.83 |
| 1,000 that each insert a row | 0.91 to 0.97 | 1.51 to 1.64 |

## Tests that changed

| Test | Change and reason |
|---|---|
| `a_server_that_a_task_has_left_does_not_hold_up_its_workers_handlers` | Its server is now a daemon. A process that is no daemon is waited for, as in Python, and `shutdown` raises if it does not end. |
| `a_run_of_a_later_format_is_refused` | The later format is 7. |
