# W131: workers use up the same draws (open in narrow cases)

## How it showed

The script seeds, and a module draws a buffer of numbers as it is imported. Tasks take one after another through a position that the script or another module keeps.
Every worker has the same buffer and starts at its beginning, so tasks repeat each other's numbers. The same goes for a seed or a name that is drawn into a list or a nested object.

## Cause

The fix of [W105](W105-generators-and-variables-at-import.md) gives each worker's import the driver's draws, as a fork would. Before it, each drew its own.

## Fix

The caller reads the sources of the script and of all its modules (`_draws.py`). It follows what the import drew through assignments, arguments and
results. The module draws afresh in each worker, as it did before W105, if code that tasks may run does one of these:

- It indexes those values with a position that it advances, and that outlasts the call: a global, an attribute, a key, a closure's variable, a counter or the length of a log.
- It takes from an iterator or a collection of them that outlasts the call.
- It seeds a generator with one of them once, at import or on first use.
- It writes a file whose name the import made from a draw.

A position that each call resets, one in an object that the call makes, and one that only the driver advances do not count. So a table of scenarios is still the driver's.

**Still open:** this goes by names. It does not see a position that an installed library keeps, or one that only a setter assigns, as in `move(position() + 1)`. That setter looks like one that chooses a scenario.
W105's fix stays, since a table of scenarios is far more common, and without it tasks silently compute with other scenarios than the driver's.

## Tests

`tests/test_draws_at_import.py` has 21 programs that use draws up, one with both kinds, and 15 that must share them. "draws that the script counts through" in `tests/test_sent_state.py` first showed it. `what_travels_is_gone[W131]` is expected to fail, with a setter.

## Cost

A program that seeds, and has a module that draws at import, parses its sources once. That takes about a second for 10,000 lines.

## Review

A second attack found six forms of this. They draw afresh again, as W105's page says. The first test's program, with a count in a class, must now pass in `makes_what_the_callers_did_of`.
