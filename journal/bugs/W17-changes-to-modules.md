# W17: a task does not see what the driver changed in a module (open)

## How it showed

After `market.VOLATILITY = 0.5` in the driver, a task that reads it, or calls a function of `market` that does, gets the
value that importing gives. After `from market import CURVE` and a change to it, the task sees the change and the
module's functions do not. A pool that spawns does the same. One process, and a pool that forks, do not.

## Cause

A module travels as its source. Only the globals that a function pickled by value names itself travel as values.

## Fix

None. Two were worked out and not built. Sending every global that helpers mention would give all workers the driver's
unseeded generator and its temporary paths, and would fail on its connections. Letting a script's changed copy stand in
for the module's has the same faults, because a worker cannot tell a change by the driver from an import that gives
another value each time.

Left to try: the driver takes a fingerprint of a local module's globals when its import ends, and sends those that
differ from it. Until then, pass settings as arguments.

## Tests

`test_a_task_sees_what_the_driver_changed_in_a_module`, which is expected to fail.

## Cost

None.
