# W242: a module that only tasks import misses the driver's settings (open)

## How it showed

The driver sets `config.RATE`. A task runs `from lib.bond import price` inside a function, and `price` reads that rate. The driver has never imported `lib.bond`. The task has the default rate, with no error.
The same happens if a job's description names the pricer by a dotted path, or if a package imports its modules on first use. An Executor is right, and so is the first program once the script imports `lib.bond`.

## Cause

A changed variable travels only if the code that the caller has sent can reach it, and that is judged by the functions that the caller has loaded. It has none of that module.

## Fix

None has been tried. For an import statement, the caller could compile the module's source and take its names. For a computed name, all the changed variables would have to travel, with the costs of [W86](W86-effects-that-ran-once.md) and [W88](W88-a-worker-for-each-call.md).

Import the module in the script, and with a statement in the task's code.

## Tests

The case `W242` in `tests/test_risk_programs.py` is expected to fail.

## Cost

None.
