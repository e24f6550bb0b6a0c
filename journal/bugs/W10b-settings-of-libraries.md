# W10b: an Executor ignored the decimal context and `np.seterr`

## How it showed

A script that set a precision of 4 got 28 digits, and one that asked NumPy to raise got `inf`.

## Cause

A fork inherits these settings. Workers did not.

## Fix

`_settings.py` sends the decimal context, NumPy's error modes, scikit-learn's configuration and the recursion limit.

## Tests

"the script's settings of libraries hold in the workers" in `tests/test_pools.py`.

## Cost

Reasoned: a few hundred bytes with each call.

## Review

An independent attack. The four settings arrive. But `np.seterr(under="warn")` did not, nor did a return to the defaults reach the next worker of W4c. Both are fixed with W10c. Dask lacked them all (W53).
