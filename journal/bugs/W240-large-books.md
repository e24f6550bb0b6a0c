# W240: the trades of a large book missed the driver's settings

[Patches](R41-routes-to-a-modules-setting.md#fix) have since mended the rest, and its tests pass. What follows describes the earlier state.

## How it showed

A module builds a list of 2,000 bonds, whose `price` reads `config.RATE`. The driver sets that rate, and tasks priced with the default, with no error.
The same happened to three bonds in a column of a pandas frame. An Executor was right.

## Cause

A changed variable travels only if the tasks' code can reach it. The search for that code (`_reach.py`) passed over a collection of more than 1,000 items, and
stopped after 1,000 parts of one value. So it never found the class, or the names that its methods read. It also cannot see into an array of objects.

## Fix

Where the search does not go into a value, it still takes the value's class and the classes of its items.

## Still open

- Objects or functions that are further inside such a collection, as in a list of 2,000 dicts that each have a trade. Finding them means walking the whole value at each change.
- Objects in a NumPy array or a frame, of any size.

Mention the class in the task's code.

## Tests

`test_the_trades_of_a_large_book_see_the_drivers_settings` in `tests/test_risk_programs.py` has three cases, which fail without the fix. The two `W240` cases there are expected to fail.

## Cost

Each search takes 42 ms more for a list of a million numbers. It is repeated when a variable in reach has changed, and in each task that makes calls.

A large book now meets the known bugs that a small one meets. Two programs that were written to show this had been right only because the class was not found:

- A method sets up a library once and notes that in a dict, and the driver has called it. Tasks now skip the set-up, **with no error** ([W86](W86-effects-that-ran-once.md)).
- A method fills a module's cache, both in the driver's loop and in tasks. That now costs a worker for each call ([W88](W88-a-worker-for-each-call.md)).

We kept the fix, since a method that reads a setting is far more common than one that sets up a library. Three other programs, with a million floats, locks, a connection and a cache, were right before and after it.

## Review

Seven more programs agree with one process: named tuples, members of an enum, trades with ids, with locks and a class's own list of them, the script's class in a module's list, a matrix of lists, and tasks that make calls. The first was wrong before the fix.

The last of them, with two million numbers in a module, took 6.5 s where it had taken 2.0 s. The search now passes over items that the garbage collector does not track, such as numbers, and the program takes 2.3 s.

A second reviewer tried that change with books of named tuples, of a subclass of `float` and of a class with empty `__slots__`. The collector tracks all three, and tasks had the driver's setting.
