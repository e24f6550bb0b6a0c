# Memos

## The problem

A hand-written memo or lazy singleton cost a worker for each task, and raised if the driver had filled it. Once changes to the script were undone too, one in the script would have cost a worker as well.
The design allows two shapes, which are trusted as `functools.cache` is.

## Finding them

`memo_shapes.py` reads bytecode, and not source as the prototype did. A worker has no source for the script, and a function may arrive inside any argument. `bytecode.steps_of` gives the instructions in words that are the same from Python 3.11 to 3.14.
From 3.12 on, the compiler repeats a short ending inside a branch, which first made one shape look as if a hit had a branch of its own.

A flag first counted as a memo if it guarded nothing at all. An existing test then gave a wrong answer, since it read such a flag through `vars`. A flag must now be a global, and must guard at least one call that logs.

## The caller's entries

The prototype left a memo out of the comparison, and sent a digest for each entry. Here a call carries only the keys. The worker calls the function for each, drops any other entry, and **then makes the ordinary comparison**.
So nothing is exempt, and a wrong guess about the shape can only end in the error that there was before. It costs each worker the time that the driver spent. A function that needs an argument outside the key cannot be called again, and still raises.

## Seeing each fill

An entry must be noted before its task can change it, and while any other change is still visible. A dict is replaced by a subclass, which only its one function can tell. A singleton's `None` has no such hook. These were considered:

| Option | Why not |
|---|---|
| Compute the entry again after the task | A constructor must not run twice, and each fill would cost double. |
| Patch the store's instruction | It needs an assembler for four versions, and the script's functions are pickled for children. |
| Swap in a trampoline until it is filled | Every reader of `__code__` would see the trampoline. |
| A key with its own `__eq__` in the globals | It slows every look-up of a global in that module. |
| `sys.monitoring` | Python 3.11 lacks it. |

So a worker uses `sys.settrace` while a singleton is empty, for at most 500,000 events. When the fill is all that the task has changed, the ledger accepts it at once. A fill that is missed, as on another thread, costs the worker.

A singleton that only an argument's code mentions comes anew with each task, so it cannot last. It first cost a worker for every second task. It is now undone like a keyed memo, which departs from the design:
its constructor runs again in the same process, as it did before this change. The items of one part share it.

## Results

Of the study's 31 counter-examples, 11 are right and 20 raise. The prototype was wrong on 3. Ten ordinary programs that each cost a worker for every task, or raised, now run in one worker (`test_programs_with_caches_and_settings.py`).

[The shapes were widened later](what-caches-and-guards-use.md#memos). At first, other ways to write a cache, such as `CACHE.get(key)` or an `init()` whose variable other functions read, cost a worker for each task. In the script they cost nothing before.
