# W102: a task got the driver's descriptor, temporary directory or prefix for names

## How it showed

These were right at d808c23, and are neighbours of [W81](W81-state-of-one-process.md) and [W82](W82-imports-after-a-change.md).

- A module made a `uuid4` on first use, and counted from it. Once the driver had used it, workers made the same names.
- A descriptor from `os.open`, or a `TemporaryDirectory`, that was made on first use was the driver's.
- A module had `PID = os.getpid()`, and was imported after a counter in another had advanced. Tasks had the driver's id.

## Cause

W81 did not know those ways to make a value of one process. And all of a module's variables travel if a worker cannot repeat its import.

## Fix

`_loaders.py` knows them. A number or a path that a module's own statements make in such a way, or from another such global, stays behind unless the
program has changed it.

## Tests

`own_descriptors_folders_and_prefixes` in `tests/test_sent_state.py`.

## Cost

These rules go by appearances. A global that is also made from a setting is the driver's.

## Review

An independent attack found four values that had travelled and no longer did: a tag made from a setting and the host's name, a number computed
in a temporary folder, a run's id beside a count of runs, and a number that was read through `os.open`. Each rule is narrower now. A global stays
behind only if nothing else goes into it, a prefix only if it is made on first use, and a descriptor only if the function does not close it.

The same rule now covers `HERE = os.path.dirname(__file__)`, which was the driver's folder in a top-level module that was imported between two
changes. The test is `agrees_with_one_process` in `tests/test_sent_state.py`.
