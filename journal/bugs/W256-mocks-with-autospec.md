# W256: workers ignore a mock that was made with `autospec` (open)

## How it showed

Under `mock.patch("rates.rate", autospec=True, return_value=0.25)`, tasks and an Executor's calls run the module's real function, with no error. It was found in the review of [W247](W247-mocks-in-a-pool.md), and is the same without that fix.

## Cause

It has not been traced. Unlike other mocks, this one is a function, and its `__module__` is `None`.

## Fix

None has been tried. Leave `autospec` out, or patch with a plain function.

## Tests

The cases `W256` in `tests/test_risk_programs.py` are expected to fail.

## Cost

None.
