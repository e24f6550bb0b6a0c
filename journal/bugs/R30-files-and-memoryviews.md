# R30: open files and memoryviews silently become something else (open)

Found by a tester, in the review of e9aff426.

## How it showed

Open files and memoryviews silently become something else, where `pickle` refuses them.

## Cause

Files and lines are those of e9aff426.

- [values 3](../finds/values.md#3-open-text-files-and-memoryviews-are-silently-turned-into-something-else): `ValuePickler` (python/tenure/_pickling.py) inherits cloudpickle's lossy table: `_file_reduce` makes a `StringIO` and seeks to a byte offset as if it counted characters, and `_memoryview_reduce` gives `tobytes()`.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The 5 cases of R30 in `tests/bugs/open.txt`, from `test_values.py`. `pytest --runxfail tests/bugs -k "open_text_file_is_read_on or writes_to_an_open_file or memoryview_of_floats"` runs those and their controls.
