# W181: in a pool, a changed array that is also inside a dict becomes two

## How it showed

A module has `CURVE` and `BOOK = {"curve": CURVE}`, and the script sets `CURVE[0] = 1`. In a pool's worker `BOOK["curve"] is CURVE` is false, so a call that writes to one
does not see that in the other. It happens to plain arrays, and since [W121](W121-arrays-of-the-jobs-classes.md) to those of the job's classes, which had kept their old numbers.

## Cause

Both variables have changed, and each is pickled on its own. The worker fills `CURVE` in place, and puts a copy in `BOOK`.

## Fix

The caller looks inside each changed variable for the values of other variables, of that module or of one that it imports, and sends the routes to them (`_links.py`).
Once the worker has made all changes, it puts the variable's object at the end of each route, if that equals the copy there. This holds for dicts, lists and instances too.

## Still open

The variable keeps its copy unless every place that has the object, or a piece of it, has a route. A route leads through lists, tuples, dicts with strings or numbers as keys, and the attributes of the job's objects. Only the first 10,000 parts of a variable are looked at.

## Tests

"an array that is also inside a dict" and "dicts and arrays that other variables hold" in `tests/test_sent_state.py`. `W181` there is expected to fail.

## Cost

By reasoning: a pool's start walks each changed variable up to twice, and a worker takes two digests of each object that is shared.

## Review

Only some of 3,000 trades got the module's curve, so trades that had shared one copy no longer did. The same happened to an entry under a tuple key.
Now all places are linked or none. And the curve was compared once for each trade, which took 8 s. It is compared once.
The tests are "thousands of trades" and "a piece of it". Frames and arrays in dicts and tuples were right.

A second reviewer tried dataclasses with dates, enums and decimals, which were linked. A frame beside its own `copy()`, and an object beside its own `Timestamp` or array, were not: the variable has a piece of it too. They were not before the fix either.

## With patches for pools

[Pools now get patches too](R41-patches-for-pools.md). The object is changed in place, wherever it is held, so this is fixed.
