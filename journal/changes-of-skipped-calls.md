# The changes of skipped calls

## The problem

A resumed job repeated its saved scenarios unless they came from a generator of a known class (resume-5, user-6). A change in place was not seen, since a variable was read once (known-16).

## The design

- **Each variable has the watch that tasks' globals have.** It is read again when that fires, before a call or after it.
- **An entry has what its call changed**: new values of variables, and new contents of the objects that were there before. Objects are filled in place, so every variable that shares one follows.
- **A restoration is checked.** If any variable then lacks the digest that it had after the real call, all is undone and the function is called.
- **Such a call keeps the saved value** if it changes the same as before and the value has no path. Otherwise a cache that the first name fills would have every later name computed again.
- **What a call only adds to a list or a number is added again** (pinned-5). The bytecode shows that such a call does not read the variable, so it is no input.
  One that the script only prints is left alone, since the example of 0.2.0 counts its skipped calls so.

## Options that were not chosen

| Option | Why not |
|---|---|
| Compute again every name whose call changes something | A job that spawns its seeds would lose all its saved work. Not built. |
| Restore the lists and counters that are only printed too | The example of 0.2.0 would say that it had skipped nothing. Not built. |
| Restore them only when a checkpoint reads one | The script may have emptied the list meanwhile, which an empty list does not show. Not built. |
| Take all that a function reaches from the pickler, and delete `variables.py` | Built, and not kept. See below. |

## The try at taking the reach from the pickler

[The patch](patches/resume-8-reach-from-the-pickler.patch) takes the parts of each function, class and module from the pickler's own reducers, as if all the job's code went by value. It is about 110 lines shorter.
It failed 9 of the 118 tests of inputs and draws that were run on it. One printed `Monday Tuesday` with no error.

The pickler answers another question, which is what a worker cannot get for itself. So it has no module that a function imports in its body or finds by a name, and those were seven of the nine.
Adding them back is to write the walk again. The rest of `variables.py` gives each variable a name and a place, which errors, `resume_despite`, restoring and version 1 need, and which a pickle lacks.
The walk does take a function's globals from the pickler's list, and changes from its watch.

## What is left

An entry of version 1 has no record of changes. So a run that is upgraded halfway may raise once, and then compute its old names again (cron-34). It may also miss a change (oncall-6).

## Tests

`tests/resuming/test_input_matrix.py` crosses places with changes, and sources of scenarios with what holds them, against an unbroken run. While this was built, it found that a watch missed the attributes of an enum's members,
and that a `local` generator of a module which a call imports was drawn from twice in another order. `test_changes_by_calls.py` has the rest.

## Costs

These are the seconds of the driver's own thread for 2,000 checkpoints in a first launch, in three runs on a very busy machine, before the fixes for pinned-1 to pinned-4. 0.2.0 ran once, so the difference includes all of version 2.

| The function | 0.2.0 | Now |
|---|---|---|
| Is a task, with a number | 0.08 | 0.45 to 0.79 |
| Is a task, with a small dict | 0.09 | 1.0 to 1.2 |
| Spawns a seed | 0.41 | 4.1 to 4.6 |
| Mentions a table of 50,000 rows | 0.61 | 1.6 to 2.2 |
| Stores a number in a dict | 0.06 | 3.1 to 4.5 |
| Mentions a list of handles that grows | 0.27 | 2.6 to 3.2, and 11.6 before its chunks were kept between readings |

The last two grow with the square of the number of names. A variable in `resume_despite` is not watched.
