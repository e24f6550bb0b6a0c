# W110: an import runs methods of a changed value again (open)

## How it showed

A module had a subclass of `list` whose `append` keeps a count elsewhere. The script appended once, and imported a module that uses the first.
The count was then 2, in the script itself.

## Cause

Before an import, a small changed value is copied, so that a pool's worker can repeat that import. `copy.deepcopy` fills the copy through the
class's own `append`, `__setitem__` or `__hash__`. See [W90](W90-copies-of-the-import-hook.md).

## Fix

None was built. Without the copy, a worker's import would see the value's last state.

## Tests

`W110` in `tests/test_sent_state.py` is expected to fail.

## Cost

None.
