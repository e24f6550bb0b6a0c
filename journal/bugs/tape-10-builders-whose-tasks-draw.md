# tape-10: workers build different per-worker objects if the builder's tasks draw

A tester of the clients and connectors found it at 1acf5991. Its kind is: wrong answer, with no fault.

## How it showed

The builder of a per-worker object gets random numbers from tasks, by `remote`, `map`, a generator or an `Executor`, which draw from `random` or `numpy.random` with no seed.

Each worker has another object behind the one handle, with no error. The items of one batch saw two or three different scenarios, according to their workers, where a builder that draws by itself gives all workers the same one.

It breaks M1 (no value depends on the parts), and the rule in `_state/draws` that every build gives the same object. The manual's page on per-worker objects does not state that rule.

## Cause

`draws.building` gives the builder streams that follow from its recipe. Its children still get their lineage from `next_child`, which uses that of whichever task has caused the build.

## Fix

None yet.

## Test

`test_every_worker_builds_the_same_object` in `tests/rebuilds/test_streams_of_children.py`. The control, which passes, has a builder that draws by itself.
