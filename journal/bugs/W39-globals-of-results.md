# W39: the methods of another task's result have their own copy of the script's globals (open)

## How it showed

As [W18](W18-globals-of-arguments.md), if the instance is the result of another task.

## Cause

That task's copy of the globals travels with the class.

## Fix

None. Where the two copies differ, either the task that made the result has changed its own, or the driver has changed the script's
since, and a worker cannot tell which. Letting either win breaks programs that are right now. Pass the state as an argument, or put
it in a module with the class.

## Tests

`test_a_known_difference_from_one_process_is_gone[W39]` is expected to fail.

## Cost

None.
