# W131: workers use up the same draws (open)

## How it showed

The script seeds, and a module draws a buffer of numbers as it is imported. Tasks take one after another through a position that the script or another module keeps.
Every worker has the same buffer and starts at its beginning, so tasks repeat each other's numbers. The same goes for a seed or a name that is drawn into a list or a nested object.

## Cause

The fix of [W105](W105-generators-and-variables-at-import.md) gives each worker's import the driver's draws, as a fork would. Before it, each drew its own.

## Fix

The forms that can be recognised draw afresh again, as W105's review says. Here the module looks just like a table of scenarios.
That fix was kept, since such a table is far more common, and without it tasks silently compute with other scenarios than the driver's.

## Tests

`what_travels_is_gone[W131]` in `tests/test_sent_state.py` is expected to fail.

## Review

A second attack found six forms of this. They draw afresh again, as W105's page says. The first test's program, with a count in a class, must now pass in `makes_what_the_callers_did_of`.

## Review of a later attempt, which was undone

It read the sources of the whole job, and followed an import's draws by name through assignments, arguments and results. A module drew afresh if tasks' code indexed them with a position that outlasts a call,
took from a lasting collection of them, or seeded a lasting generator with one. That mended the test's program and 21 like it.

A reviewer wrote nine programs whose tasks only read a seeded table of scenarios. All had been right, and seven now gave wrong numbers with no error:

- An engine whose `reset` is called by its constructor and by each run.
- A day that each run resets, if the run is called under an `if`.
- A class of paths of which each call makes its own, if the module also keeps one for the base case.
- A cache that evicts with `popitem`, and a stack that each call pushes to and pops.
- A count `self.n += 1` in one class, and `SHOCKS[i, :config.n]` elsewhere.
- A method `get` that returns a scenario, beside `default_rng(int(os.environ.get("SEED", 1)))`.

Names do not tell a table from a stream, and tables are far more common. So the old bug is the lesser one.

## Outcome

Tried. The rule was deleted, so that each worker's import drew afresh. `[W131]` passed. But a seeded table of scenarios then differed from the driver's, with no error (`draws_what_the_drivers_did`), which is [W105](W105-generators-and-variables-at-import.md#outcome) for every module. It was undone.
