# What a task leaves in its worker

## The problem

A worker compared its modules with its caller's once, and left its tasks' own changes out. So a task's answer depended on what its worker had run.
Four detectors each covered a part: sent variables were put back, objects that the script's bytecode seemed to change cost a worker, QuantLib's date was compared between
two functions, and a parent's options were compared for its child. Pools passed only one of them.

## The design

`_state/surroundings/leftovers.py` reads the job's modules and the settings before a worker's first task, and compares them as each task ends. After any difference the worker takes no more tasks.
Every interface runs as tasks, so none can miss the check. The four detectors are deleted.

- Imports, set-ups and initializers move the baseline. A builder does too, but then only the tasks that are given its object may use the worker.
- A per-worker object is compared before it is lent again, and is built again if it differs.
- A timeout or a fault's error may cut short the filling of a table that is not compared, so it costs the worker too.
- A task's seed for a global generator is replaced with one from the system.

| Option | Outcome |
|---|---|
| Set the variables back in place | A flag that is reset repeats a set-up whose effects in libraries remain. A registry loses a plugin that is still imported. Reasoned, and not built. |
| Set QuantLib's date back | It undoes a set-up whose flag is local, or in the script. Reasoned, and not built. |
| Let a dict gain entries | A table of overrides gains entries too. Reasoned, and not built. |
| **Replace the worker** | Chosen. |

## The cost

A task that fills an undeclared cache, or sets QuantLib's date and leaves it, now starts a worker. Eight such tasks took eight workers where they had taken one. The driver names the variable after 32, and `local` restores the speed.
Each worker reads its modules once more as it starts. If one holds an open file or an object with its own `__del__`, it reads them after every task, since a watch would keep that object alive. A program that relied on one worker's keeping a task's change, as with `num_cpus=1`, now gets the caller's value.

## What is left

- A function's copy of the script's globals lasts from task to task, as the manual promises.
- The items that run in one task see each other's changes.
- A change inside native code, an installed library or a cached result is not seen.

## The tests that were changed

| Test | Change |
|---|---|
| `each_task_has_a_sent_value_as_it_is_at_the_call` | It no longer demands the same process. |
| `a_function_that_sets_the_date_in_each_task_keeps_its_worker` | It declares the settings `local`. |
| Two limits, in `limits.py` and `test_one_process.py` | They pinned the wrong answer. `test_what_tasks_leave.py` has the right one. |
| "a task's own value wins" | Its second task has a new worker, and so imports again a module that only tasks import (known-27). |
| `an_error_that_the_program_asked_for_keeps_the_worker` | A caught timeout of `get` must now cost the worker. A new case shows that one of `wait` does not. |
| `notes_in_a_default_runs_once_in_each_worker[from_two_callers]` | It is now right with no declaration. |
