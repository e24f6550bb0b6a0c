# brink-2: a task that hands over a large pending graph starts again without end

## How it showed

A tester of large graphs found it. A task returned one handle with about 700,000 pending ancestors. It was started again and again, with no fault or error.

## Cause

The lender described the whole graph in one step, which took so long that its node was suspected. The caller then abandoned the output.

## Fix

A graft comes in pages, and the caller enters one task in each step. See [the design](../hand-over-at-any-size.md).

## Tests

`brink_2_`, and the simulator's `a_graft_of_many_pages`. A random plan's pages have 1, 3 or 2,048 results.

## Cost

A graft of more than about 64 ancestors takes several round trips.
