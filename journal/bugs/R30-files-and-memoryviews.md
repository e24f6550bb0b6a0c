# R30: open files and memoryviews silently become something else

Found by a tester, in the review of e9aff426.

## How it showed

Open files and memoryviews silently become something else, where `pickle` refuses them.

## Cause

Files and lines are those of e9aff426.

- [values 3](../finds/values.md#3-open-text-files-and-memoryviews-are-silently-turned-into-something-else): `ValuePickler` (python/tenure/_pickling.py) inherits cloudpickle's lossy table: `_file_reduce` makes a `StringIO` and seeks to a byte offset as if it counted characters, and `_memoryview_reduce` gives `tobytes()`.

## Fix

`_builtin_values.py` names the reducers that are taken from cloudpickle: those for code, loggers and the views of dicts. That for `memoryview` is gone, and a text file is refused unless it is `sys.stdout` or `sys.stderr`.
A `MappingProxyType` is sent with the mapping behind it, and not a plain copy. A `WeakSet` holds the members that it arrived with, where it used to arrive empty.

The checkpoints of an executor with one worker move a text file's position, as they do a binary one's, since its copy no longer does (`_unpicklable.py`).

## Tests

The tester's cases are in `test_values.py`. `pytest tests/bugs -k "open_text_file_is_read_on or writes_to_an_open_file or memoryview_of_floats"` runs them and their controls.

`test_views_and_proxies`, `test_a_weak_set_has_its_members` and `test_what_no_copy_could_stand_for_is_refused` in `tests/test_value_fuzzer.py`.

## Cost

A call that passes an open text file or a `memoryview`, or whose function mentions one, now raises. The members that a `WeakSet` arrived with live as long as it does.

## Review

Two regressions were found and mended. Their cases are in `test_delivered_values.py`.

- An executor with one worker read a text file from its start again after its node was lost, if its calls used `next`, which disables `tell`. It raises `BrokenProcessPool` again.
- A task that mentioned a `logging.Logger("name")` raised. Cloudpickle's reducer for loggers is back, so it goes by its name as any other does.

Left, since `pickle` refuses them too: a `MappingProxyType` of a mapping that cannot be pickled now raises, and a member of a delivered `WeakSet` stays after its last other reference has gone.
By reading, a checkpoint does not move a text file that is also open for writing, and may miss calls' `next` on one that an import had begun to iterate.
