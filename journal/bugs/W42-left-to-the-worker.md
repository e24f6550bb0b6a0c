# W42: a change to a variable that the task's own code loads can be missed (open)

## How it showed

A module loads its curve if that is `None`. The driver assigns another of 17 MiB, and the task loads the default. The same goes
for a flag that a function both reads and sets, for a counter that the task's code adds to, and for a parent's change to a variable that its children's code writes, or inside
a value of over 64 KiB.

## Cause

[W17](W17-changes-to-modules.md) and [W31](W31-modules-of-a-parent.md) leave these to the worker. Nearly always they are caches, and
nothing shows whether the module or the program has filled one.

## Fix

None. Sending them would put a driver's whole cache into every function, skip the effects that a flag stands for, and start new
workers for every parent. Pass such a value as an argument.

## Tests

`test_a_known_difference_from_one_process_is_gone[W42]` is expected to fail.

## Cost

None.

## Review

An independent review mended a flag beside a counter, and `+=` of anything but 1 ([W81](W81-state-of-one-process.md)). It found two more
ways, both as at d808c23: the driver changes an object that `functools.lru_cache` has returned, or a task asks with `is` whether a changed
variable is one of the module's objects that has parts of its own, such as an exception.
