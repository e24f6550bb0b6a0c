# W20: a task that lists data outside any package finds none

## How it showed

With no `working_dir`, a task summed `scenarios/*.csv`, relative to its directory or to a single module's `__file__`,
and reported a loss of 0. Opening one of the files by name raises. Before the fix of [W11](W11-stale-code.md) the
relative form read the node's checkout, which was right if that was up to date.

## Cause

Only modules and packages are sent, and a task no longer starts in a node's own checkout. `glob` takes a missing folder
for an empty one.

## Fix

A worker that lacks the driver's folders installs an audit hook (`_code/unsent.py`). When the job's own code lists a folder that
stands for one of the driver's, with `glob`, `pathlib`, `listdir`, `scandir` or `walk`, the worker asks the driver what it would
find, and raises if any of that is missing. Such folders are the current directory, the one beside a module, and paths within the
driver's own folders that the node lacks. Listings by installed libraries are left alone, since they search `sys.path`. For
asking whether one file exists, see [W40](W40-files-that-seem-absent.md).

## Tests

`test_data_outside_any_package_does_not_silently_vanish` and `no_way_to_list_the_drivers_data_finds_nothing`.

## Cost

In such a worker each audit event takes about 0.13 µs more, and `id()` is one. Each such listing takes a round trip to the
driver. A task that lists its own output under a relative path now raises if the driver has other files there.

## Review

In an independent review, listings of `/tmp`, of temporary folders and of new relative folders worked. Listing the folder in
which the node started raises, also by its absolute path.
