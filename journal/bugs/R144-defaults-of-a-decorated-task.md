# R144: A decorated task's defaults are copies of its module's objects (open)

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

## Still open

An installed package's task still goes by value. By name it would silently lose the driver's changes to that package, which no patch carries.
`sentinel_for_a_default` in `test_one_object.py` is expected to fail.

## Review

Defaults with objects still go by name after the [review of R142](R142-a-decorated-tasks-generator.md#review). A tuple of constants no longer does, nor a path or a date
that the module has no name for.

## Outcome

Tried. A global that an installed package's task has for a default counted as mentioned. `sentinel_for_a_default` passed, and so did `through_its_tasks_default` in `tests/bugs/test_globals_and_values.py`.

But a review found that an object which differs in each process then passed for one that the driver had changed, and took the place of the worker's own for the task's helpers.
With an unseeded generator inside it, every worker drew the same numbers, with no error. With the package's folder inside it, a helper had the driver's path.
Both are right today, so it was not kept. The tests are `an_installed_tasks_helper` in `tests/bugs/test_review_of_globals.py`.

Exchanging only a default that equals the worker's object, and never covering the global, has not been tried.
