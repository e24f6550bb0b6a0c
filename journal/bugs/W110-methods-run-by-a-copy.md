# W110: an import ran methods of a changed value again

## How it showed

A module had a subclass of `list` whose `append` keeps a count elsewhere. The script appended once, and imported a module that uses the first.
The count was then 2, in the script itself.

## Cause

Before an import, a small changed value is copied, so that a pool's worker can repeat that import. `copy.deepcopy` fills the copy through the
class's own `append`, `__setitem__` or `__hash__`. See [W90](W90-copies-of-the-import-hook.md).

## Fix

The job's own subclasses of lists, dicts, sets, deques and tuples are copied through the methods of their built-in base (`_copies.py`). A key's `__hash__` still runs,
as it does at any lookup. Sending such a value to a worker still fills it there as `pickle` does.

## Tests

The list, the dict and the named tuple in `test_a_task_agrees_with_one_process_about`, in `tests/test_sent_state.py`.

## Cost

By reasoning: one more pass over a small changed value, before an import.

## Review

An independent attack changed a dict that is its own `__dict__`, and named tuples as keys, before and after an import. It broke nothing. A `defaultdict` whose class
has a constructor without arguments cannot be sent, as before: that raises.
