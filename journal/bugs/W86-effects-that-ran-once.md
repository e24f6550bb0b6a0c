# W86: a task skips a set-up that the driver has run (partly open)

## How it showed

A module registers something with a library once, and remembers that in an instance, a list or a dict. The driver runs it, and
then the task skips it. This was right at d808c23.

## Cause

That object has changed, so it travels ([W17](W17-changes-to-modules.md)). The effect inside the library does not.

## Fix

The flag still travels, and now the effect follows it. Leaving the flag behind was tried first, and failed (see the review below).

- The caller looks in the reached code for blocks that write what their own guard reads, and that set up a library (`_once.py`). It cuts each
  down to those statements, with the conditions, loops, locals and calls that lead to them.
- A new worker evaluates each guard before and after it makes the caller's changes (`_set_ups.py`). If they have closed it, the caller has run
  that block, and the worker runs what is left of it. So the form of the flag does not matter: a number, data, a key, or an attribute of an instance.
- Every variable that travels keeps the caller's value. The rest of the block does not run, so it begins no file and fills no table again. What works out
  the set-up's arguments does run again, with its effects.
- If the set-up cannot be repeated, as when it needs an argument that nothing has kept, a task that calls that function raises.

A set-up is an assignment inside a library, or a call of a library's function whose name is like `register`, `add_type`, `set_option` or `configure`.
Seeds, logging, signals and exit handlers are not repeated. A flag that the script assigns a constant to stands for no set-up. If the caller has
the defaults of `decimal`, NumPy, pandas, SciPy or scikit-learn, so has the worker afterwards.

**Still open:**

- A set-up by another name, or of another kind, such as starting a thread. `register(name)` must run in each process and `create(name)` must not, and only the name tells them apart.
- A guard that is an `except` clause, is in a nested function, has two keys, or calls a function that has effects.
- The set-up is repeated with the variables as they are at the call. If the driver has since changed one that it reads, or has set another library back, the task differs.
- A pool's workers do not repeat set-ups ([W5g](W5g-changes-that-are-not-seen.md)).

## Tests

`tests/test_set_ups.py`, and `test_a_task_runs_a_set_up_that_the_driver_has_run`. The two `W86` cases in the former are expected to fail.

## Cost

A caller that has changed a module parses the reached functions of that module, and what they call. With all of scikit-learn as the job's own code, the first
such call took 3.2 s where it took 1.8, and later ones no longer than before. A function whose set-up needs an argument now raises in a task if the driver has run it,
even if no result depends on that set-up. A call with such a name that acts on a server, as a library's `register_model` may, is made once in each worker, as at d808c23.

## Review

This is of an earlier fix, which we undid. It parsed the job's modules for blocks that run only until they set a flag in an instance, a list or a dict.
If nothing else that such a block may fill had changed, the worker kept its own flag and ran the block again. That mended nine kinds of
flag, but not a set-up that also loads data. An independent review then broke eight programs that are right without it:

| The block | With the fix |
|---|---|
| Begins a report with `open(path, "w")` | The task erased the driver's rows. |
| Makes a folder | `FileExistsError` |
| Sets a spread, or fills a list, which the driver then resets (two programs) | A price of 105 in place of 100, and fees of 3 in place of 0 |
| Seeds `random` | 40 tasks drew 20 different numbers. |
| Sets an environment variable, which the driver then changes | The task had the first value. |
| Turns on an option that the task reads through `vars` or `**` (two programs) | The option was off. |

More rules could mend some of these, but not the first two. `register(name)` must run in each process and `create(name)` must not, and
the job's code looks the same for both. `test_a_task_does_not_repeat_a_set_up_whose_effect_it_has` keeps three of these programs.
