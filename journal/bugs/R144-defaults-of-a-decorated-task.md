# R144: A decorated task's defaults are copies of its module's objects (open)

Found by a tester, in the review of 2abdb65e.

## How it showed

A module has `@tenure.remote def price(spread=MISSING)`, which passes `spread` to a helper beside it. There `spread is MISSING` is false. A bump through `curve=CURVE` is not seen by the helpers, and nor is a seed through `generator=GENERATOR`.

With `tenure.remote(module.function)` all are right.

No fault is needed. It breaks M5.

## Cause

Files and lines are those of 2abdb65e. The cause was read in the code.

`Overlay.drop_unchanged` (`_globals.py:203`) exchanges a default for the module's object only if the function's own code also mentions that global. A default is not in its code.

## Proposed fix

As for [R142](R142-a-decorated-tasks-generator.md): send the function by its name. Or add to its globals those that are the same objects as its defaults.

## Tests

The cases of R144 in `tests/bugs/open.txt`, from `test_everyday_scripts.py`. `pytest --runxfail tests/bugs -k "objects_for_its_defaults"` runs those and their controls.
