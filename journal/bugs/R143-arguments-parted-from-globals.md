# R143: The code in an argument is parted from the script's objects that it keeps (open)

Found by a tester, in the review of 2abdb65e.

## How it showed

The script has `MISSING = object()` and a method `price(self, rate=MISSING)`. A task that also mentions `MISSING` is given an instance, directly or by `put`, and in `price()` the test `rate is MISSING` is false. The same goes for a function as an argument.

A task that bumps a global gets a sensitivity of zero if the argument's class keeps that global in a class attribute or a default, or reads it through a second global that is a part of it.

The standard pool, the Executor and joblib are right. W171 is about the argument itself, and not its code.

No fault is needed. It breaks M1, M4.

## Cause

Files and lines are those of 2abdb65e. The cause was read in the code.

`make_function` and `Script.admit` (`_arguments.py:294`, `:146`) give an argument's functions the namespace of the task's function, and drop the copies of the globals that came with them (W18). Their defaults, closures, class attributes and other globals still refer to the dropped copies.

## Proposed fix

Pickle arguments with references to the objects of the function's pickle, as a pool's pieces do. Short of that, replace each dropped copy wherever the argument's code has it, as `_globals._replace_in` does.

## Tests

The cases of R143 in `tests/bugs/open.txt`, from `test_everyday_scripts.py`. `pytest --runxfail tests/bugs -k "knows_its_own_default or sees_the_tasks_bump"` runs those and their controls.
