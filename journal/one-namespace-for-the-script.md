# One namespace for the script in each task

## The problem

Every pickle of the script's code carries copies of the globals that the code mentions. A task could therefore have several copies of `FX`: its function's, one for each `put` value,
one for each result that it read, and in an actor one for each argument. About 2,000 lines tried to merge those copies afterwards. They compared digests, guessed from bytecode which code
assigns which name, put boxes into dicts to notice assignments, and counted references. Thirteen open wrong answers were cases in which a guess chose the wrong copy
(shocks-6, 7 and 8, quants-19, 20, 21 and 25, known-29, docket-9, traders-4, encore-1, curtain-2, and a part of callers-12).

## The decision

All the script's code that a task loads is bound to one dict. Nothing is merged. A value's copy of a variable is used only if the task lacks the variable, or if the copy is newer than
one that another value brought. Every other disagreement raises. `_script_globals/arrivals.py` has that rule, and tasks, actors and pools all use it.

- **The hook at the end of a load is a step in the pickle.** The pickler appends a call of `Arrival.finish`. So it runs for `get`, for inputs, for awaited handles and for a queue's items alike, and native code knows nothing of it.
- **The call brings what stored code needs.** The driver keeps, for each recent handle, the versions of the variables that its code may mention. A call brings those that have changed, and those that share an object with another of its variables.
  One pickle then has both, so `anchors` could go too.
- **A value finds the parts that it shares by a name and a path** (`shared_parts`).
- **Each driver has a random id for its script.** An actor that serves another job binds that job's code to a second dict.

## Where this departs from the first study, and why

| The study or its prototype | What was built | Why |
|---|---|---|
| A task raises if its result's code mentions a variable that it has changed. | The result records that, and the task that *reads* it raises. | The protection is the same, and a result that only the driver reads is not refused. |
| Nothing is kept for each handle. Any call with a handle checks every variable that was ever sent. | A record for each of the last 65,536 to 131,072 handles. Any other handle may have any code. | Reasoned, not measured: a large table that one function reads would otherwise be checked at every call with a handle, and sent with it once it had changed. |
| Any function may end up in a result. | A function that is only ever called cannot (`storable`). | The same. |
| Any mention counts. | A variable that only constructors use does not, if the value has instances and none of its other code names the class. A task that then changes the variable raises. | `Trade.count += 1` in a constructor is ordinary, and would refuse every call of an actor that is given a `Trade`. |
| A class's flag travels after a `put`. | The task raises if it loads that value. | It would skip the set-up. |

## What failed on the way

- **Excusing constructors with no further check gave a wrong answer.** A chain of tasks that numbers its trades through `Trade.count` gave 1 where a plain loop gives 2. Now the task raises at its end if it has changed an excused variable.
- **Excusing the constructor of a class that is itself the argument gave a wrong answer.** It has not run yet. So the pickle lists the classes of which it has instances.
- **Following a path without comparing could join the wrong object**, as when another task had appended its own trade at `ALL[0]`. A path is trusted only if no task has changed the variable, and the value is no later than the call. Otherwise the two parts must be equal.
- **A call went round for ever if a variable had a lock in it.** Its watch always reports a change, so each try wanted a later time than the function's last pickle. The first call of a new pickle now accepts that pickle's times.
- **Taking every filled memo for a cache gave wrong answers**, in 6 of 1,200 calls of the fork oracle. A parent filled and edited a singleton that a value had brought, and its child missed the edit. No ledger covers such a variable, so it is now a cache only if its entries are constants, and a child is always given it.
- **Taking a variable's version after its pickle missed a change that a reducer made meanwhile.** The full suite showed it. The version is now taken first.
- **A parent that was refused after its child had run was handed back for ever**, on one CPU. Each attempt's child left a used worker, which got the next attempt. b2aa64cc has that too, but these refusals made it common.
  They are now reported at once, and any other refusal of a parent is reported after 16 hand-backs.
- **Making a second read of a value a copy, as it was before, differs from a fork**, since `f(h, h)` has one object. Both reads now hold the task's own part. A program that bumps one of two reads would silently get 0, so that raises.

## What it costs

Programs that were right only through the merging now raise, each with the variable's name. The commonest is an actor that changes a global which its arguments' code reads. `tenure.local` mends that.
An actor cannot do better: `RATE = 1` in a driver whose `RATE` is 1 already leaves no trace, so two programs that need different answers send the same bytes.

An async or threaded actor also refuses a function whose global differs from that of a call which is still running. Each such function had its own copy before.

The code did not shrink as planned. `_script_globals` grew from 2,306 lines to about 2,750, where the target was 1,100, and about 700 lines went from `_actors` and `_values`. The prototype left out most of what is long here: paths, other jobs, actors' inputs, and the excuses.

Calls that carry the script's code cost more. The figures are microseconds of CPU for each call, summed over the driver and its workers, with two CPUs on a busy machine. Each is the range of two runs.
They include the undoing of a task's changes and its random streams, which came at the same time, and were not measured apart.

| Call | b2aa64cc | Now |
|---|---|---|
| An empty task | 42 to 44 | 45 to 48 |
| A task with a dataclass as its argument | 208 to 242 | 384 to 448 |
| A task with an argument whose method reads two globals | 510 to 555 | 910 to 1,130 |
| The same in a `put` value | 217 to 277 | 433 to 483 |
| A task that makes such an object, and one that reads it | 490 to 590 | 1,100 to 1,180 |
| An actor's call with a number | 25 to 26 | 32 to 34 |
| An actor's call with a dataclass | 146 to 156 | 276 to 294 |

Of 400 random calls, b2aa64cc differed silently from a fork in 88, and raised in 5. With the undoing of changes, none of 1,600 differs, and 13 raise.

## What is left

- A value that holds a view of a global array is not joined with that array (names-1).
- An `Executor`'s worker keeps its own rules for a global that both it and its caller have changed (`_connectors/script`). Only the values that its calls read go through `arrivals`.
  Rule 9 would refuse every pool whose calls fill a table of the script, which the guide allows, so that needs a design of its own.
- A class that is only code is packed in a result with the other classes that it names. If the driver defines one of those again, a reader has the old one.

## Tests that changed

None was removed. Each keeps its program, unless this table says otherwise.

| Test | Now | Why |
|---|---|---|
| The open cases of the rows above, and the fork oracle's `tasks`, `actors` and `per_worker_objects` with the script | Pass. Several no longer allow a refusal. | |
| `a_task_does_not_succeed_if_a_results_method_has_missed_its_change` (renamed), `never_reads_an_outdated_holder` (2), `a result keeps the global...` (2), `a task fetches a result after...`, `a part of the global that the result has too`, `a handle in a table` | The right value, with no remedy | They raised only because of the copies. |
| `a_results_change_is_seen[through another name]` | Reads the global after the change | It expected 2 as one process's value, but one process gives 1. |
| `an argument is a copy, although a class keeps it too` (renamed) | 2, as in a fork, and not 1 | The value holds the task's own. |
| `each result has the memo of its own settings`, `results_may_each_set_a_global`, `a chain of results fills a cache`, `what its maker had set`, three chains that count in a class, two that fit a class attribute | Raise, and pass with a remedy | A task's changes end with it. |
| `a_lock_with_its_flag_and_its_count`, `a_parent_may_fill_a_global...` | Raise, and pass with `local` | A variable that cannot be pickled cannot be shown to be unchanged. |
| `two_reads_of_a_holder_are_two_copies` | Raises, and passes with a deep copy | Both reads hold the task's own part. |
| `an_object_that_the_script_has_only_moved` (2), `only_while_the_script_has_it_in_that_place` | Raise, and pass after a new `put` | A path cannot follow an object that has moved. |
| `a_put_keeps_its_object_after_the_global_has_been_given_another[equal]` | Raises, and passes with `local` | A path cannot tell an equal new object from the old one. |
| `the entries of a table are put after the value` | `TypeError`, as in the driver, and passes with `local` | A guess about handles is gone. |
| `a_put_value_is_still_in_the_scripts_tables_after` | The error names `DESKS`, and not `BY_NAME` | Both have changed. |
| `test_globals_that_an_actor_moves.py`, `an_arguments_arrival_does_not_undo_an_actors_update` | Raise, and pass with `local` | The actor has changed the variable. |
| `its_caller_has_set_back` (7 of 8), `where_the_actors_would_mislead_it` (3 of 4), `a_callers_reset_reaches_a_class`, `sees_a_reload_after_its_actors_shock`, `after_the_caller_has_changed_another_global`, `a_call_raises_only_if_it_reads_what_cannot_be_had` (all renamed but one) | Assert the refusal and its name | An actor has one of each variable. |
| `an_argument_brings_its_classes_and_globals_as_they_are_at_the_call` | The actor's own code reads another global, and an argument that mentions a change to that one is refused | The same. |
| `does_not_use_the_constructor_that_an_overlapping_call_has_brought` | A third call releases the barrier | The second now raises before its method starts. |
| `a_thread_takes_back_during_a_pickle` | The threads run only during the first call | They also ran during the second call's own pickle, which therefore always had 2. The test passed only if a walk of the objects happened to leave 2 in the driver too. |
