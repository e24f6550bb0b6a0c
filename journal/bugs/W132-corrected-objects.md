# W132: a pool replaces an object that an import made of a large value (open)

## How it showed

The script changes a module's large value both before and after it imports another. That import makes an object of it, which also has a time or a process id.
A pool's worker gets the caller's object, with the caller's process id. A closure, a `partial` or a method's default argument still has the worker's own, so the two are no longer one object.

## Cause

The fix of [W104](W104-large-values-before-an-import.md) replaces what differs from the caller's, and cannot tell why it differs.

## Fix

Objects that were not made of the large value are now left alone. Refilling the worker's object in place was not built: the import may have picked it
from a table, whose entry would then be overwritten. That fix was kept, since without it every number that such an import works out is wrong.

## Tests

`what_travels_is_gone[W132]` in `tests/test_sent_state.py` is expected to fail.

## Review

An object that is also a function's default argument is now left alone. The first test's program must pass in `makes_what_the_callers_did_of`, and the expected failure has a `partial`.
