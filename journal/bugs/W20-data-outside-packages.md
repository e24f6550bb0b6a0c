# W20: a task that lists data outside any package finds none (open)

## How it showed

With no `working_dir`, a task summed `scenarios/*.csv`, relative to its directory or to a single module's `__file__`,
and reported a loss of 0. Opening one of the files by name raises. Before the fix of [W11](W11-stale-code.md) the
relative form read the node's checkout, which was right if that was up to date.

## Cause

Only modules and packages are sent, and a task no longer starts in a node's own checkout. `glob` takes a missing folder
for an empty one.

## Fix

None, and none was built. Entering a checkout whose code equals the driver's would read old data in silence. A
placeholder does not help, since `glob` ignores every `OSError`. Left to try: an audit hook that raises when a task
lists a path that only the driver has. Until then, give `working_dir`, or keep the data in a package.

## Tests

`test_data_outside_any_package_does_not_silently_vanish`, which is expected to fail.

## Cost

None.
