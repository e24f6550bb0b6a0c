# The changes of skipped calls

## The problem

A resumed job repeated its saved scenarios unless they came from a generator of a known class (resume-5, user-6). A change in place was not seen, since a variable was read once (known-16).

## The design

- **Each variable has the watch that tasks' globals have.** It is read again when that fires, before a call or after it.
- **An entry has what its call changed**: new values of variables, and new contents of the objects that were there before. Objects are filled in place, so every variable that shares one follows.
- **A restoration is checked.** If any variable then lacks the digest that it had after the real call, all is undone and the function is called.
- **Such a call keeps the saved value** if it changes the same as before and the value has no path. Otherwise a cache that the first name fills would have every later name computed again.
- **Lists and counters to which a call only adds are not restored.** The manual of 0.2.0 says that a skipped call has no side effects, and its example counts skipped calls so. The bytecode shows that such a call does not read them.
  If another checkpoint does, the run notes that and stops skipping.

## Options that were not chosen

| Option | Why not |
|---|---|
| Compute again every name whose call changes something | A job that spawns its seeds would lose all its saved work. Not built. |
| Restore the lists and counters too | The example of 0.2.0 would say that it had skipped nothing. Not built. |
| Restore them only when a checkpoint reads one | The script may have emptied the list meanwhile, which an empty list does not show. Not built. |
| Take all that a function reaches from the pickler, and delete `variables.py` | The pickler writes a module's functions by name, so it never meets their variables. It also stops at the first object with no pickle, and gives no names, which errors, `resume_despite` and version 1 need. The walk now takes a function's globals from the pickler's own list, and changes from its watch. The code has grown. |

## What is left

An entry of version 1 has no record of changes. So a run that is upgraded halfway may raise once, and then compute its old names again (cron-34).
A variable that is `local` and cannot be read, such as a generator expression, is not restored.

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
