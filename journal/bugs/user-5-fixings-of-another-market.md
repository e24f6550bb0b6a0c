# user-5: a base market read the fixing of a stressed one

## How it showed

A tester who ran a nightly risk job found it. Two per-worker builders added different fixings of one index.

## Cause

QuantLib's tables belong to the process, and only the options were compared around a build.

## Fix

A worker notes each build that changes the tables. A task with per-worker objects runs there only if those account for every such change, and otherwise gets a fresh worker.
A build that makes as many writes as the only earlier one, and changes nothing, is taken to have written the same entries. A task with no per-worker object still sees what builders have added.

## Tests

`a_per_worker_market_keeps_its_fixing`.

## Cost

Markets whose builders add different fixings no longer share a worker, so tasks that alternate between them build again each time. Common fixings belong in `tenure.setup`.
