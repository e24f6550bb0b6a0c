# brink-6: a part is larger than a store

## How it showed

A tester of large graphs found it. `f.map` puts so many large values into one part that the part is larger than a store, and the batch fails.

## Cause

The size of a part depends only on counts and times, and not on the bytes of its values.

## Fix

None has been built yet.

## Tests

`brink_6_`.
