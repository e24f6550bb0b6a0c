# W121: tasks miss a change inside an array of the job's own class (open)

## How it showed

A module has `class Curve(numpy.ndarray)` and `CURVE = numpy.zeros(3).view(Curve)`. The driver set `CURVE[:] = 1`, and a task read zeros. A task also
misses `CURVE.unit = 1`. It was found in the review of [W111](W111-function-with-a-freed-ones-id.md), and is older than that fix.

## Cause

An object of the job's is summarized by its attributes, and not by the numbers of its base class. And NumPy's pickle of such an array leaves out its attributes.

## Fix

We tried adding the numbers to the summary, and undid it. The change was then seen, but such an array inside a dict arrived without its attributes, with no error, in a program
that had been right. A fix must also pickle those attributes, which was not tried. Keep a plain array in an attribute of a plain class.

## Tests

The two `W121` cases in `tests/test_sent_state.py` are expected to fail.

## Cost

None.
