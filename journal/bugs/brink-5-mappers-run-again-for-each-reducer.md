# brink-5: mappers run again for each reducer

## How it showed

A tester of large graphs found it. A node is lost after a shuffle that is larger than the stores' memory. If the results are read one by one, every mapper runs again for each lost reducer.

## Cause

`Room::evict_for` drops archived copies first and does not spill them, and one missing block runs its whole mapper again.

## Fix

None has been built yet.

## Tests

`brink_5_`.

It depends on a race. On a heavily loaded machine one of its cases passed with no fix, so that case may pass without failing the run.
