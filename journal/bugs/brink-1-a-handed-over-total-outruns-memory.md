# brink-1: the rebuild of a handed-over running total outruns memory

## How it showed

A tester of large graphs found it. The rebuild of a running total of 300 parts made every part before the first sum. On nodes like the first ones, the ready result raised `ObjectStoreFullError`.

## Cause

Rebuilds stand in line by the ends of their first runs. A twin had the time of its acceptance instead, and twins with no inputs are accepted first.

## Fix

A graft carries each first run's end. One reading of both clocks converts a whole graft, which so keeps its order. No twin ends before one of its ancestors.

## Tests

`brink_1_`.

## Cost

A graft carries about 20 more bytes for each finished task.
