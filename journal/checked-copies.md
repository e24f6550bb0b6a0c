# Checked copies of the script's globals, classes and arguments

**Problem.** Modules were compared, but six files still read bytecode or source to decide what a task's copy of the script was like. Each guess that
missed gave a wrong answer with no error. The known issues had 15 rows about such copies, and two about pools.

## Where the check goes

| Option | Outcome |
|---|---|
| Compare a whole digest of every function's globals and every call's arguments after the load | Rejected on paper. The digest takes about 20 µs an object ([measured earlier](state-digests.md#the-check-at-each-call)), and a pickle about 2 µs, so plain data would cost ten times as much on each side. It also ignores a class's own `__getstate__` by design, and cannot see what two separate pickles share. |
| Put all the script's code that a call needs into the function's pickle | Rejected on paper. Sharing would be exact, but each new lambda would send the function again, and a class's attributes would no longer be fresh at each call, as the documents promise. |
| **Check only where a pickle can differ from its original, each with the fact that shows it** | Chosen. Plain data and plain classes pay nothing. The digest is used for the attributes that cannot be pickled. |

So there is no single comparison of a copy with its original. A way to differ that is not in this table is not checked.

| A pickle differs when | The guess was | Now |
|---|---|---|
| An argument's code keeps an object of the function's globals | Search 1,000 objects of each global, and match by path and equality | The caller intersects the two by identity, with no limit. The function's pickle lists those objects, and the arguments refer to them. |
| A `put` value's code does | The same | The class or global travels with the function. A closure's object has a number and a digest, and is the task's own only if both match. |
| A result's method reads a global that the task changes | Which names the bytecode changes, reads and calls | Equal values that nothing else refers to become one variable. Otherwise the read is checked, and raises after a change. |
| A class has a hook | Whether its bytecode looks like a registration | It is skipped, unless it can reach a library. Then it is repeated under a watch, and raises if it changes anything of the script's. |
| A class has a `__new__` | Count its calls and branches | It is skipped unless it has kept the instance. Then two calls must give one object. |
| A class derives from a library's | Five reducers, each for some routes | One reducer restores contents and attributes. What cannot be pickled must have been made anew, with an equal digest. |
| Keys are in a circle | Signs of a circle, and the names in `__hash__` | The circle is found by a walk, and the attributes that the hash needs by trial. |
| A function gets a new attribute or docstring | Parse its source, and look for readers of labels | Any change sends it again. If that would discard what its tasks keep, and only a label has changed, the call raises. |

Bytecode is still read in three places. `quoted.py` adds the globals that a string names: a miss is a `NameError`, or the documented limit that a task has only the globals which its code names.
`globals_changed_by` chooses between an error and the documented value, and whether a child's function is loaded again. The imports in a hook say whether it can reach a library.

## An open pool

| Option | Outcome |
|---|---|
| Keep the state of the first call, and warn | A bump loop got the first price each time. |
| Apply the change in the running workers | Rejected on paper. It would overwrite what the initializer has set, and imports cannot be repeated. |
| **Check at each `submit`. Start new workers for what travels, and let the old ones compare the rest.** | Chosen. An `Executor(1)` raises, and goes on if the change is undone. The check takes 21 µs with NumPy and pandas imported. |

Variables that a library sets as it is imported do not count as a change, and nor do the umask, the recursion limit and the variables that describe one machine.
A callback's thread keeps the last surroundings, since it has the default decimal context.

## What it costs

The caller's thread time on Python 3.11, as the best of three rounds, in two runs on a loaded machine. The runs differ by up to twice, so only the large ratios mean much.

| A call with | Before | After |
|---|---|---|
| A number, and no global | 12 and 19 µs | 13 and 16 µs |
| Two small globals | 13 and 18 µs | 15 and 17 µs |
| 10,000 dataclasses as its argument | 36 and 60 ms | 16 and 23 ms, from choosing a reducer once for each class |
| A method that reads the function's global of 8 MB | 2.0 and 2.9 ms | 0.8 and 0.7 ms, since the arguments leave that out |
| A global of 50,000 dicts | 11 and 13 ms | 0.4 and 0.7 ms, from the native comparison of parts |
| The same in an Executor | 5.6 and 8.3 ms | 2.0 and 2.8 ms, with the watch before the checksum |
| A number, in an Executor | 71 and 124 µs | **129 and 351 µs** |

A result that is a small list takes 5.0 µs to pickle, and took 3.7 µs.

## What went wrong

- **The code is no shorter.** The aim was 4,000 lines fewer. Removing the guesses, two walkers and the pool's own checksum freed about as many lines as the checks and the closed issues needed.
  Merging the pool's carrier with the tasks' was worked out on paper, and gained under 100 lines: a class must still be made before its attributes, and a change to one attribute must not replace the others.
  Dropping unusual enums, descriptors and ufuncs would have saved about 170 lines, and broken programs that work.
- Python 3.13's collector does not list the values of an instance's dict, so the first search for circles refused sound programs there.
- A first record of the keys in `put` values had a set of handles for each object. It doubled the time of a `put`, and would have grown with each one.
- After a hook could not be repeated, a pool's next call found the class and went on with it listed twice. The worker is now retired.
- A marker that the script had imported from a module became another object in an argument's default than in the function. Arguments now name the module's.
- Importing QuantLib counted as a change, since its options always have a date. An `Executor(1)` then raised.
- A hook that only named a method was taken to use that method's libraries, which refused an ordinary registry of steps.

## The known issues

| Issue | Outcome |
|---|---|
| W39 | Right for functions, operators and assignments. It raises if the result holds the global's object or has another value of it. |
| R39, W21b | Right, or raises if the function's tasks keep something in a global. |
| R143, both rows | Right. |
| R168, R165, R166, R115, R191, W171, W112 (the counter) | Right. |
| W174 | Right. With a `__del__`, or a `__reduce__` that passes no argument, it raises. |
| W176 | Right for `copyreg`, and for a hook that only tells a library. Any other raises. |
| R164 | It raises, and `local` lets tasks import the node's module. |
| Rings of equal objects in a set | The digest marks one object of each tied group and refines again, so they differ. |
| A key that equals only itself | It raises for a `put` and for a pool's call. **Still open for a result.** |
| W153 | Right with several workers. One worker raises, and so does a change that does not travel. |
| R41, a function inside a module's value | Right in a pool. |

## What is left

- **A key that comes back in a result.** Refusing such a result would fail a task that returns the best of some global objects, which is common and right. The later lookup cannot be seen.
- A task has two copies of a script's function that a module holds, and so has a pool if several functions of one name are nested in that value.
- A result's method is checked at each read of a small global, but of a large one only as the reads double. A change that is made and undone between two checks gives the result's own value.

## Tests that were changed or removed

| Test | Now |
|---|---|
| `an_executor_keeps_the_modules_of_its_first_call`, `an_open_executor_warns_once` | They pinned the wrong answer. Six tests from `a_call_that_is_tried_again_has_the_modules_of_its_submit` on replace them. |
| `a_python_with_an_unknown_instruction_is_refused` | Removed with the translation of bytecode that it guarded. The comparison across Pythons stays, for what is still read. |
| Two hooks that tell PyYAML and also change the script's variables | They raise, and are right without that change. |
| "a part of the global that the result has too" | It raises, and is right with `local`. |
| "a new text or annotation of a helper", "a function keeps its process id", `count_after_a_new_attribute_of_its_function`, `registration_after_a_pool_has_begun` | They raise, and are right with the remedy. The last two pinned wrong answers. |
| "a thread has the hook while another loads a class" | Its hook uses `csv` in place of `numbers`, so that it is still repeated. |
| `a_results_method_has_missed_its_change` | Two of its three errors are now the right value. |
| "a result's method has the globals of the task that made it" | It pinned a wrong answer, and is now compared with one process. |
| `a_reload_leaves_what_the_first_import_took` | Both cases raise. One is right with `send`. The other pinned the old command line, and gets the new one with two workers. |
| `an_executor_does_not_pickle_its_globals_for_each_call` | It submits each call, since `map` now groups them and hid the open cost. |
| Three tests of modules that the script makes | They expect `StateError`, and a stub needs `local`. |
