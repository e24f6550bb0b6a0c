# W104: a worker's import saw another state of a large value than the caller's did (open)

## How it showed

The script ran `data.PRICES += 1` on 100,000 numbers, and then imported a module that sums them. Tasks, an Executor and Dask all had the old
sum.

## Cause

Around an import, only small values were compared, and only they are copied.

## Fix

A large value is compared too, if the new module's own statements name it (`_modules.py`).

Two cases are left. The import may read the value only through a function or a comprehension. Or the script changes it again after the
import, and a pool's worker then imports with its last state. That would need a copy of every large value at every import, which
[W50](W50-watching-modules.md) removed. No fix was built for either.

## Tests

`inside_a_large_value_before_it` in `tests/test_sent_state.py`. `what_travels_is_gone[W104]` shows the second case, and is expected to fail.

## Cost

Such an import compiles its source once more, and reads up to 64 MiB of each such value.

## Review

An independent attack tried large registries, views and arrays that imports change, in tasks and in a pool. What one import did to an array was
taken for the script's change, so a pool's worker did it twice. A value that an import names is now compared after it too, which doubles the cost
above. The test is `does_not_repeat_what_one_import_did`.
