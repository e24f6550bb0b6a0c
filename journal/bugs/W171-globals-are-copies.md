# W171: a copy of a script's global is not always like the original (partly open)

## How it showed

Each of these gave another answer than one process, with no error:

- A global is a dict of the script's own class, whose `__setitem__` divides by 100. In a task or an Executor's call that had happened twice.
- In a task, a `__new__` that counts instances counts them again.
- A task writes to a global array, and does not see that in a global slice of it.
- A global dict has keys that equal only themselves, and a task looks one up that it got as an argument. The same goes for a sentinel that is passed or returned. The standard pools differ from one process here too.

## Cause

A task's globals and its arguments are two ordinary pickles.

## Fix

A dict of the job's own class is filled without its `__setitem__`, as a global, an argument or a result (`_mappings.py`). That is not done if the class says how to pickle it,
or has a library's base other than `OrderedDict` and `defaultdict`.

A global slice stays a view if its array is sent with the same function. An instance of the script's class among the globals or the arguments is made without its `__new__`,
if that always makes a new object and calls nothing else (`_originals.py`).

## Still open

- A `__new__` still runs if its class has a `__getstate__` or a `__setstate__`, or if it has another call or a condition. It may be a singleton's, and then it is what makes the copies in a function and in its arguments one object.
- Two slices are parted if their array is not sent. Sending it could make a small task carry a very large array.
- An argument is a copy that its task may change, while a global lasts from call to call, so one object cannot be both. Use keys that compare by value, such as frozen dataclasses.

## Tests

"a dict's own \_\_setitem\_\_" in `tests/test_one_process.py`. `is_like_the_original_for` in `tests/test_script_pickles.py`. The `W171` cases in both are expected to fail.

## Cost

By reasoning: such a dict is copied once more when it is pickled, and when it is loaded. A function with such a slice is pickled twice.

## Review

Dicts that fold case, keep an index, evict old entries, mirror their attributes or are part of a circle were right. One whose `__setitem__` restores what pickling its values drops then failed:
see [W177](W177-errors-that-replaced-wrong-answers.md).

## Review of the later fix

An instance lacked the lock that its `__new__` makes and its `__getstate__` leaves out. A singleton that uses a bare `except` became two objects. Both had been right, and their `__new__` runs again.
The tests are "what \_\_getstate\_\_ leaves out" and "catches an error". Reversed, transposed and reinterpreted slices were right.

## Outcome

Tried. A script's `__new__` was always skipped, and a global slice always brought its array. `W171-new` and `W171-slices` passed. But a singleton became two objects ("a singleton that catches an error" in `tests/test_script_pickles.py`),
and a small slice would carry an array of any size, whose cost is under [W5](W5-globals-merged-by-name.md#still-open). So neither was kept. Nothing was tried for keys that equal only themselves.
