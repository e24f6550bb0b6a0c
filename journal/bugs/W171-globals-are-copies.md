# W171: a copy of a script's global is not always like the original (open)

## How it showed

Each of these gave another answer than one process, with no error:

- A global is a dict of the script's own class, whose `__setitem__` divides by 100. In a task or an Executor's call that had happened twice. This one is fixed.
- In a task, a `__new__` that counts instances counts them again.
- A task writes to a global array, and does not see that in a global slice of it.
- A global dict has keys that equal only themselves, and a task looks one up that it got as an argument. The same goes for a sentinel that is passed or returned. The standard pools differ from one process here too.

## Cause

A task's globals and its arguments are two ordinary pickles.

## Fix

A dict of the job's own class is filled without its `__setitem__`, as a global, an argument or a result (`_mappings.py`). That is not done if the class says how to pickle it,
or has a library's base other than `OrderedDict` and `defaultdict`.

No fix has been tried for the rest. Make the slice in the task, and use keys that compare by value, such as frozen dataclasses.

## Tests

"a dict's own \_\_setitem\_\_" in `tests/test_one_process.py`. The two `W171` cases there are expected to fail.

## Cost

By reasoning: such a dict is copied once more when it is pickled, and when it is loaded.

## Review

Dicts that fold case, keep an index, evict old entries, mirror their attributes or are part of a circle were right. One whose `__setitem__` restores what pickling its values drops then failed:
see [W177](W177-errors-that-replaced-wrong-answers.md).
