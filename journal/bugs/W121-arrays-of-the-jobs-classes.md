# W121: tasks miss a change inside an array of the job's own class

## How it showed

A module has `class Curve(numpy.ndarray)` and `CURVE = numpy.zeros(3).view(Curve)`. The driver set `CURVE[:] = 1`, and a task read zeros. A task also
misses `CURVE.unit = 1`. It was found in the review of [W111](W111-function-with-a-freed-ones-id.md), and is older than that fix.

## Cause

An object of the job's is summarized by its attributes, and not by the numbers of its base class. And NumPy's pickle of such an array leaves out its attributes.

## Fix

The summary has the numbers too. The pickle of a changed variable has the array's attributes, apart from those that cannot travel, such as a lock. A worker fills its own array
in place. An earlier attempt changed only the summary and was undone, since such an array inside a dict then arrived without its attributes.

A slice with gaps, such as a column, is compared through its base, as a plain one is. A read-only view stays the worker's own if it already shows the new numbers. As with a plain array, a mapped file is not read.

## Tests

The six cases after "an array of the job's own class that is resized" in `tests/test_sent_state.py`, and `test_a_pool_sees_a_change_inside_an_array_of_the_jobs_class`. So are "such an array that has gaps" and the three cases before it.

## Cost

Such an array is now read as often as a plain one is. Its attributes are pickled twice when it has changed.

## Review

Tasks kept the attributes that such an array shares with other variables. A pool's worker replaced them by copies, where they had been right. It now keeps those that are equal.
What is left is true of plain arrays too, and so now of these. In a pool, an array that is also inside a dict became two ([W181](W181-array-in-two-variables.md)).
A buffer that both the driver's loop and its tasks fill costs a worker for each call ([W88](W88-a-worker-for-each-call.md)).

## Review of the later fix

A column was right in tasks and in a pool. An array whose axes are stored in another order is still missed, as a plain one is: see [W226](W226-arrays-with-permuted-axes.md).
