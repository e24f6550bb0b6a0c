# seams-10: a generator that was handing over an item never starts again

## How it showed

A reviewer of the core's design found it. With no head, a generator's node went silent while an item was being handed over. The generator never ran again. Two simulator seeds that had been listed as waits were this hang.

## Cause

`starting::advance` returned early for any task that waited for twins. The wait was undone inside that call, and nothing woke the restarted generator.

## Fix

`advance` reviews the wait and then goes on.

## Tests

`node_is_lost_as_it_hands_over`.

## Cost

None.
