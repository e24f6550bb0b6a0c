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

These rules go by appearances. If such a global is also made from a setting, it has the setting that the worker's import saw.
