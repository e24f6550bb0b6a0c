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

## Fix

The caller looks for what an argument's functions and classes keep among the script's globals, and among the parts of those that its tasks
mention. It sends each such object with its place, and the worker puts the task's own there before the task starts (`_twins.py`). For a `put`
the two must be equal, or have been so when they were sent. An object that the argument's own data has too stays with that.

## Still open

The search runs at each call, so it stops after about 1,000 objects of each global, and does not enter slots or a library's objects. An unbounded
one would read all of a large table in Python for every call. A `put` knows only the parts of the globals that earlier calls have mentioned,
and a value that a running task fetches is left as it is.

## Tests

`knows_its_own_default` and `sees_the_tasks_bump` in `test_everyday_scripts.py`, and `from_call_to_call` in `test_one_object.py`.
`late_entry_of_a_large_global` is expected to fail.

## Cost

Only calls whose arguments bring the script's code, and only if that keeps objects. On a busy machine, with a mentioned global of 2,000 dicts,
such a call took 1 to 3 ms longer.

## Review

Tried: bumps, rebound and swapped globals, closures, class attributes, puts and results, over several calls in one worker.

**Found and mended.** A task had set `MARKET["curve"] = scenario`. A later call's argument kept the base curve, which the script has in that place,
and was given the earlier task's scenario instead: a profit of 2 for 6. It was right before. Once a function has run, a part of a global must now
equal the copy to take its place for the first time (`stays_in_place`). Test: `put_in_its_place` in `test_what_stays_the_drivers.py`.

**Left.** A `put` is matched by equality, so it gets an equal object that the script has since assigned to the global (`has_been_given_another`).
And what an argument's code writes to a shared object now lasts into the worker's later calls, as a task's own writes do.

## Outcome

Tried, for a late entry of a large global. The limit of 1,000 objects was taken out, and `late_entry_of_a_large_global` passed. But if any task had mentioned a table of 500,000 dicts, each call of another
function then took 0.5 s in place of 0.012 s, for an argument whose class has a list. A job of 100,000 such calls would spend 14 hours on it, so the limit stays. Nothing was tried for a library's objects.

Tried, for the regression. A `put` sent the address that each such object had in the driver, and was united with a global only while that place had the same address.
`has_been_given_another` passed, and so did `only_while_the_script_has` and `given_it_that_too` in `tests/bugs/test_globals_and_values.py`. All three are expected to fail again.

A review found programs that are right today, and that this made silently wrong. In each, the put's code missed a task's bump, or had another sentinel:

- The script copied the container, as in `MARKET = dict(MARKET)`, or reordered a list. The shared object was still there.
- The script made its market again, and that has a sentinel, so the put's method kept its earlier copy.
- The script gave the new object to the put's closure too, or to a dict in its default.

So it was not kept. The tests are `only_moved` and `made_its_market_again` in `tests/bugs/test_review_of_globals.py`.
