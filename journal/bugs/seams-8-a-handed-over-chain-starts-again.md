# seams-8: a handed-over chain is repeated from its start

## How it showed

A reviewer of the core's design found it. When the last value of a handed-over chain was lost, all 20 steps ran again. Without the hand-over at most 3 do.

## Cause

Twins never went through `replicas::on_made`, so they had no replay times and no replicas.

## Fix

A twin that has taken its original's value goes through it. So does one with only a recipe, whose length adds to that of its dependants.

## Tests

`chain_is_not_repeated_from_its_start`.

## Cost

Twins get replicas, within the same budget as other results.
