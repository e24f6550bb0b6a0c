# brink-7: handed-over results with long histories are copied to the caller

## How it showed

A tester of large graphs found it. A task returned the ends of 400 finished chains of 50 steps. Nearly all were copied to the driver's node, and those that did not fit raised `ObjectStoreFullError`, though the task's result was ready.

## Cause

A graft had room for 4,096 finished recipes, and every later result was kept as a value. A twin that found no room counted as finished.

## Fix

A graft has no limit on recipes, since it comes in pages ([the design](../hand-over-at-any-size.md)). If a value that must be kept finds no room, the task that hands it over fails, so no output is ready with a lost value inside.

## Tests

`brink_7_`, and the simulator's `an_output_is_not_ready_if_its_caller_has_no_room`.

## Cost

The caller keeps every recipe, within its budget for lineage. A task whose handed-over value fits neither its caller's store nor its disk now fails, even if nobody would have read that value.
