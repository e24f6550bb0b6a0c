# W18: an argument's methods have their own copy of the script's globals (open)

## How it showed

A task set `MARKET["rate"]` and called `bond.price()` on its argument, which priced with the old rate. `MARKET` and
`Bond` were both the script's. The standard pools agree with one process here.

## Cause

The function and its arguments are separate pickles, and each has a copy of the globals that its functions mention.

## Fix

None, and none was built. Giving an argument's functions the task's globals would break what is right today: they see
what the driver has assigned since the function's first call. A fix must choose for each name, as `_script.py` does for
pools. Until then, pass the state as an argument, or put it in a module with the class.

## Tests

`test_the_methods_of_an_argument_share_the_scripts_globals_with_the_task`, which is expected to fail.

## Cost

None.
