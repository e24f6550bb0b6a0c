# plugs-1: finished calls of a pool or a batch ran again

## How it showed

A tester of pools and connectors found it. Beside a fitted forest in a module, 600 calls of `Pool.map` that each append a line wrote 15,458 lines.

## Cause

A variable that was slow to check was checked only after a slice of items. If any of them had changed anything, the whole slice ran again.

## Fix

A check follows each item, and slices are gone.

## Tests

`plugs_1_`.

## Cost

Very short items are slower beside large state. [Each call once](../each-call-once.md) has the times.
