# W113: tasks missed a type that was registered again with `singledispatch`

## How it showed

The driver registered a new function for `int` with a module's `singledispatch` function before each call. Tasks went on using an earlier one, with no error.

## Cause

The watch compared only the length of the registry, and did not watch that of a script's function at all. A summary knew each entry by its `id`, which a later
function could get. And an entry for `object` was never sent.

## Fix

The watch compares the registry's functions, also in the script. Summaries use their serial numbers ([W111](W111-function-with-a-freed-ones-id.md)). An entry for `object` travels unless it is the module's own function.

## Tests

"a type is registered again with singledispatch" in `tests/test_one_process.py`, which fails without the fix.

## Cost

By reasoning: one comparison for each registered type, at each call.

## Review

An independent attack found that an entry for `object` that the module had made, and that cannot be pickled, kept the driver's other entries from travelling, with no error. Such an entry
now stays behind alone. So the driver's own was missed if it could not be pickled, which has since been mended (`registered_function` in `tests/bugs/test_leftover_cases.py`). Decorated functions and a built-in default were right.
