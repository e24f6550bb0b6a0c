# brink-3: chains of returned handles take minutes to follow

## How it showed

A tester of large graphs found it. Each task returned the handle of the next. Twelve chains of 50 took 68 s to read on `--spot` nodes, and 2 s elsewhere.

## Cause

Every level made a twin of every later level, and each pending twin listed and held all its earlier originals.

## Fix

A pending twin that only the handed-over value holds steps aside, and the next owner's twin waits for the original directly. See [the design](../hand-over-at-any-size.md).

## Tests

`brink_3_`.

## Cost

None was measured.
