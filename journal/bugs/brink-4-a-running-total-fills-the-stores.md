# brink-4: a running total fills the stores

## How it showed

A tester of large graphs found it. On several nodes, a running total keeps most of its parts stored at once. The job raises `ObjectStoreFullError` if they do not fit.

## Cause

`Slots::resume` fetches a follower's other inputs only after its leader has ended, and gives the CPU to a later task meanwhile. Nothing holds back first runs while the stores fill.

## Fix

None has been built yet.

## Tests

`brink_4_`.

It depends on a race. On a heavily loaded machine one of its cases passed with no fix, so that case may pass without failing the run.
