# values-7: an Executor missed a new registration, and a changed cached result

## How it showed

A tester of values and state found it. Both came after its first call.

## Cause

They were parts of the function's recipe, which is sent once.

## Fix

Each is a variable of that function, and is sent again when it changes.

## Tests

`an_executor_sees_a_change_to_a_wrapper_after` and `a_call_has_the_number_of_its_time`.

## Cost

None was measured, and none is expected.
