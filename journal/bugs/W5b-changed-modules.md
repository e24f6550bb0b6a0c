# W5b: `config.RATE = x` did not reach an Executor's workers

## How it showed

The calls priced with the rate in the file. `ProcessPoolExecutor` used the one that the script had set.

## Cause

Workers import modules afresh.

## Fix

`_modules.py` notes a local module's globals and class attributes when its import ends, and looks for changes before each later local import and at an Executor's first call.
Workers repeat the imports and the changes in that order. Sending every global was rejected, since paths and values read from the node's environment must stay the node's.
joblib is unchanged, as loky sends no such change either. Dask followed in W53. W5g has what is not seen.

## Tests

"what the script has changed in a module is there in the workers" in `tests/test_pools.py`.

## Cost

Reasoned: importing tenure adds a finder to `sys.meta_path`. Each outermost import of a local module walks up to 10,000 parts of each global of the local modules, and
their last values stay referenced until the next. Workers import a changed module, and those that mention it, at once. Caches that the caller has filled are sent too.

## Review

An independent attack broke it in many ways, and it was rewritten: see W50, W51 and W5g. Its cost is now that of W50.
