# W37: a later call misses a change inside a large value (open)

## How it showed

The driver changes an array of 100,000 numbers in place between two calls of one remote function, and the second task has the old
ones. The same goes for a library's object other than an array or a frame, and for a large variable of a module.

## Cause

The watch of [W30](W30-variables-of-the-first-call.md) looks at about 1,000 parts.

## Fix

None. The watch was extended to small arrays and frames, and a frame of 100 numbers already makes a call 15 times slower. Python
reports no writes, so seeing all would take a pass over the function's data at each call. Assign a new value, pass it as an argument, or
call `tenure.remote` on the function again.

## Tests

`test_a_known_difference_from_one_process_is_gone[W37]` is expected to fail.

## Cost

None.
