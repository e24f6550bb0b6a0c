# What a builder leaves

## The problem

A per-worker object was reused whenever its builder would start from equal values. That ignored two things. A builder's changes to the script's variables stayed for later tasks, and
were made twice if it ran again. An object could also hold one function's copy of a global while its task had another.

## The design

The reference is a fresh worker, which builds a task's objects in the order of its arguments.

- `ties.py` reads each variable that a builder mentions, before the build and after it. It finds which ones the builder changed, and which the object holds.
- `edits.py` records the changes to dicts, sets, lists and attributes. They count as complete only if taking them back gives the earlier pickles.
- Each loaded function has a stack of the changes that its variables have. `cache.py` takes back those that a task must not find, and makes again those that it must. Tasks with the same objects need neither.
- An object that is tied to a function's own variable is only for that function. If the variable came with the builder, the task is given the object's copy.
- `process.py` keeps the order of changes to modules, the environment and QuantLib's tables. A task whose builders would not make the same ones goes to a fresh worker. So does one that meets a change which cannot be taken back.
  The last build's fixings and holidays are taken back for another builder, and the worker stays if that one ends with the same tables. Comparing the writes alone was wrong for a builder that reads a fixing first.

| Option | Outcome |
|---|---|
| A new worker whenever a task's builders differ | It is simple, but a class that counts its instances would cost a worker for each task (desk-3). Reasoned, and kept only for what cannot be taken back. |
| Take the changes back as each task ends | A builder that fills a large table would cost every task that time. Reasoned, and not built. |
| Restore whole containers | It would lose what tasks have put in a cache that builders fill too. Reasoned, and not built. |
| **Take back single entries, when the objects differ** | Chosen. |

`tests/batches/test_orders_of_builds.py` compares each task with a fresh process, for 20 kinds of change, three kinds of function, and one to three workers. It found two wrong cells in the first version of this design.
A function that mentions only code did not share its helpers' defaults with its builders. An object that read a module's table was reused for a task whose builders had a copy of that table.
The test of markets that share a worker found a third fault. Where a recipe was the first to import QuantLib, the default date counted as a task's change, so every task took a new worker.

## The cost

- A build pickles and walks the variables that its builder mentions two or three more times.
- An object that holds a function's own global is built for each function. A function whose globals have a handle is loaded for each task, and in the first version ten tasks then took ten builds.
  It now inherits the copies of its predecessor, if those are equal and nothing else refers to its own. Otherwise each task builds.
- Two objects that hold the same global, and were built apart, are not given to one task. The second is built again.
- A builder that changes a module cannot run twice in one worker, and no object can be built there for a place before it among a task's arguments. Each takes a new worker.
- An actor builds one object at a time, and its other calls that have such arguments wait.

## What is left

- What tasks themselves leave in a function's globals still lasts, as the manual says. If a task derives that from a builder's change, it outlasts the change.
- The caches of `functools` stay too, so a builder's change to a cached result reaches other tasks.
- A builder's write to a fixing notifies the curves of other objects, even if it changes nothing. They may then be bootstrapped again. That was not measured.
- A global NumPy array that only the builder mentions is read-only, as in any `put` value. A write to it raises in every worker.
