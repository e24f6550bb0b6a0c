# relaunch-16: a map over many objects is ten times as slow inside a checkpoint

Found by a tester of version 2 of saved runs. It is a cost in speed (model-labelled). The release does not have it.

## How it showed

One first launch mapped over 500,000 small dataclasses in 28 s, with 877 MB in the driver. The release took 2.5 s and 167 MB. It was timed once.

## Cause

`Maps.note` digests in Python what the map has already pickled.

## Fix

In a list of 1,000 items or more, `pickle` now writes the plain data and the job's own records, and the digester reads only the other parts. Items
that share their parts in another way count as different, which can only have a half-saved batch computed again.

A map over 500,000 dataclasses then took 3.5 s of the driver's own thread and 266 MB. It took 20.5 s and 920 MB before, and 1.3 s and 202 MB in 0.2.0.
Each ran once, on a busy machine.

The rest is the price of a right answer, since a saved part may be used only for the same items (resume-3).

## Test

See `each_small_item` and `one_of_many_items` in `tests/resuming/test_costs_of_checkpoints.py`.
