# W142: importing tenure made a script's change to `decimal.DefaultContext` have no effect

## How it showed

In a review of [W141](W141-imports-under-a-callers-settings.md). After `import decimal, tenure` and `decimal.DefaultContext.prec = 4`, the script itself
computed `Decimal(1) / 3` to 28 digits. At 69e2c57 it had 4.

## Cause

A thread's first `getcontext` copies `DefaultContext`. Tenure called it to note the settings, as it was imported and at each call.

## Fix

It asks in a copy of the thread's context variables, so a context that this makes is thrown away (`decimal_context` in `_import_context.py`).

## Tests

`may_set_the_default_decimal_context` in `tests/test_one_process.py`.

## Cost

By reasoning: well under a microsecond for each call.
