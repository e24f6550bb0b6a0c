# W167: SciPy's `Normal` arrived as the standard normal distribution

## How it showed

`scipy.stats.Normal(mu=1, sigma=2)` had a mean of 0 and a deviation of 1 as a task's global, argument or result, with no error. The older `scipy.stats.norm` was right.

## Cause

It is a bug of SciPy 1.17, which the standard pools have too. `Normal.__new__` makes a `StandardNormal` if it has no arguments, and unpickling gives it none.

## Fix

tenure's pickler makes the instance with `object.__new__` (`_columns.py`). It leaves the class alone if a later SciPy pickles it in another way.
A program's own `pickle` or `copy` still has the bug.

## Tests

"a normal distribution keeps its mean" in `tests/test_one_process.py`.

## Cost

None.

## Review

Arrays of parameters, a shifted distribution and the standard one were right. Nothing was changed.
