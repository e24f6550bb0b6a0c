# The script's globals are copies

A task gets a pickle of the script's globals that its function mentions. Its arguments and `put` values are other pickles. This page says where such a copy is now checked, and what is left.
The code is in `python/tenure/_script_globals/`.

## A `put` value whose code mentions a changed variable

Before, a changed global travelled with the function if a trial found that it could. If not, the methods silently kept the old one. Where the global held the value's own objects,
bytecode was searched for `in` or `is`, and the worker swapped objects by serial numbers. Each of those guesses decided a value.

| Option | Result |
|---|---|
| Raise after any change | Breaks the documented program that puts a book once and then changes `RATE` for each scenario. Not built. |
| Raise in the worker, only when a method that mentions the variable is called | No false alarm, but it needs stand-ins for the methods' code. Those would travel on in results and to children. Not built. |
| **Send the variable if that parts it from nothing, and raise otherwise** | Chosen. A task has the variable as it is at the call, or the call raises. |

The names in the code still matter, but only for whether the call raises. A list that only a constructor mentions travels, since the constructor has run already. A class attribute
that a method mentions raises, since it may be a set-up's flag. One that no method mentions, such as a count of instances, travels with its class.

**The price.** More than a dozen programs in the tests that were right by the old guesses now raise, and are right with one changed line. Most have `self in DESKS` after `DESKS` has grown.

A wrong guess on the way: `local` on a class's flag did nothing at first, because the assignment also counted as a change to the class's list of attributes, and the class travelled with the flag.

## Other copies

| What a copy lost | Now |
|---|---|
| An attribute that a library's reducer leaves out of a frame, or of the job's subclass | It is sent along. If it cannot be pickled and the copy has not made one anew, the task raises. |
| The memory that two overlapping slices share, when the function does not mention their array | The part that they span is sent once. |
| A change to a result in the cache of a script's function | The task raises if it computes another result for that key. Sending the entries would skip a set-up that the cache stands for. |
| An argument's identity with a key of a table, in the script or in a module | The call raises. Membership of a list does not: `for it in BOOK: task.remote(it)` is too common, and is usually right. |

Comparing a full digest of each global with its copy would be the general check. It was not built: a worker would read every large global in Python each time that it loads a function, at about 10 µs an object.

Treating every subclass of `Fraction` like one of `Decimal` made a passing test wrong, since a sentinel that the constructor assigns was replaced by a copy. Only one with its own `__new__` is treated so.

## What still reads bytecode or source

Removing any of these would make a program that is right today silently wrong, and no comparison was found that could raise in its place.

| File | What it decides |
|---|---|
| `_hooks.py` | Whether a copy's `__init_subclass__` or metaclass runs again |
| `_quoted.py` | Which globals a string such as `"loss > @LIMIT"` names |
| `_originals.py` | Whether a class's `__new__` runs again for a copy |
| `_attributes.py` | Whether a function's new lock or process id is a cause to send it again |
| `_arguments.py`, `_twins.py` | Which equal objects in an argument's code are replaced by the task's own |

## The open cases

A limit was checked by running its program under loky, where the last column says so. None was run under Ray.

| Known issue | State | Under loky |
|---|---|---|
| W164: a class attribute, a handle inside an object, a sentinel, a helper's new code | Right | |
| W164: a lock, new handles, keys that equal only themselves, a list of the values | Raises with a remedy | |
| W175, all four cases | Raises with a remedy | |
| R44: definitions from `%run` | Raises. `%run -i` is right. | |
| R39: a function's text, name or annotations | Right | |
| R144: an installed task's default | Right, or raises and is right with `send` | |
| W171: overlapping slices | Right | |
| W171: an argument that is a key | Raises with a remedy | Right |
| An argument that is a key of a module's table | Raises with a remedy, but not in a pool or for a `put` value | |
| W170: a changed result of a script's cached function | Raises with a remedy | |
| W54 and R168, for a task's globals | Right | |
| R164: an object in a module's place, a module that a helper replaces | Raises, and is right with `send` | |
| W168: `globals()` with a name that is an argument | A limit | Wrong too |
| W171: a `__new__` that runs again | A limit | Wrong too |
| W22: a task changes a part of a module's object through a global of the script | A limit | Wrong too |
| R115: `numpy.nan` in a list that only an argument's method reads | A limit | Wrong too |
| R166: slots with a module's metaclass | A limit | Wrong too, with `ABCMeta` |
| R168: a generator among the attributes of an argument or a result | A limit | Wrong too |
| W176: a hook that registers with a library | Still open | Raises |
| R143: an argument's class keeps a late entry of a large global | Still open | Right |
| R143: a `put` function's default after the global was given an equal object; W39; W21b; W174; R165; W5; W54 and R168 in a pool | Still open, and not tried again | |

## Tests

The programs about `put` and cached results moved from `test_one_process.py` to `test_copies_of_globals.py`, with one process's answers written out. Each that raises runs twice, without and with its remedy, as do
those in `test_script_pickles.py`, `test_put_values.py` and `test_pauses_and_puts.py`. In `test_one_object.py` and `test_globals_of_arguments.py`, a module's unseeded generator now needs `local`.
