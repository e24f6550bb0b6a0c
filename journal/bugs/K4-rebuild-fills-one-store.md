# K4: a rebuild on many nodes fills one store, and spills

It was what is left of [L1](L1-room-for-a-rebuild.md).

## How it showed

`check.py --theme sizes --seed 1`. A chain with 40 side inputs of 48 MiB first ran with about 50 MiB in use, on six nodes of 256 MiB. Its rebuild
spilled 624 MiB on one node, while four stores were nearly empty. That breaks B8. The value was right.

## Cause

`fits_budget`, in `owner/pacing/mod.rs`, lets rebuilds run ahead by a quarter of all the stores together, which can be more than one store. Most of
the side inputs then ran on one node. What was made ahead gives way only once the disk is full too.

## Fix

The budget is also at most half of the largest store.

## Tests

`on_many_nodes_spills_nothing` in `tests/bugs/test_checked.py`.

## Cost

Reasoned: on more than two nodes, a rebuild of large values runs less far ahead. It still runs at once whatever its first run did.

## Review

Somebody else read the change, and found nothing. No new program was run.
