# R144: A decorated task's defaults are copies of its module's objects

Found by a tester, in the review of 2abdb65e.

## How it showed

A module has `@tenure.remote def price(spread=MISSING)`, which passes `spread` to a helper beside it. There `spread is MISSING` is false. A bump through `curve=CURVE` is not seen by the helpers, and nor is a seed through `generator=GENERATOR`.

With `tenure.remote(module.function)` all are right.

No fault is needed. It breaks M5.

## Cause

Files and lines are those of 2abdb65e. The cause was read in the code.

`Overlay.drop_unchanged` (`_globals.py:203`) exchanges a default for the module's object only if the function's own code also mentions that global. A default is not in its code.

## Fix

The function goes by its name, so its defaults are the worker's own. See [R142](R142-a-decorated-tasks-generator.md).

## Tests

`objects_for_its_defaults` in `test_everyday_scripts.py`.

## Cost

A worker imports the module of such a function.

## Review

Defaults with objects still go by name after the [review of R142](R142-a-decorated-tasks-generator.md#review). A tuple of constants no longer does, nor a path or a date
that the module has no name for.

## Outcome

Fixed. An installed package's task still goes by value, since no patch carries the driver's changes to that package. But a global that it has for a default now counts as mentioned (`_globals.in_defaults`).
So the default is the worker's own object if the driver's is unchanged. Otherwise the driver's stands in for the global while the task runs.
A random generator is left out and stays a copy, as in [W2](W2-global-generators.md), since the worker's would lack the driver's seed.

The tests are `sentinel_for_a_default` in `test_one_object.py`, and `through_its_tasks_default` in `tests/bugs/test_globals_and_values.py`.
