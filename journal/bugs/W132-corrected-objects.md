# W132: a pool replaces an object that an import made of a large value

## How it showed

The script changes a module's large value both before and after it imports another. That import makes an object of it, which also has a time or a process id.
A pool's worker gets the caller's object, with the caller's process id. A closure, a `partial` or a method's default argument still has the worker's own, so the two are no longer one object.

## Cause

The fix of [W104](W104-large-values-before-an-import.md) replaces what differs from the caller's, and cannot tell why it differs.

## Fix

The closures, partials, default arguments and bound methods that hold the variable's object in the caller are given the worker's new one, as in [W181](W181-array-in-two-variables.md).
The worker's old object is not refilled, since the import may have picked it from a table. The process id is the caller's, as after a fork.

Objects that were not made of the large value are left alone, and so is one that is a plain function's default argument.

## Tests

"an object that a partial has too", "closures and methods have too" and "picks from a table" in `tests/test_sent_state.py`.

## Cost

By reasoning: a pool's start walks the variables of each module that has such an object.

## Review

The code was read and its tests were run. No new program was aimed at it. It shares its links with [W181](W181-array-in-two-variables.md#review), where they were mended.
