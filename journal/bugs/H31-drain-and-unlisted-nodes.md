# H31: `tenure drain` said that a paused node had left

## How it showed

A draining node was paused, and the head came back with an empty folder. The command printed "has left" and succeeded, so the machine seemed safe to switch off.

## Cause

It took a node that the status did not list for one that had left.

## Fix

Only a verdict of `Gone` counts. It waits 20 s for a node that is not listed, and then fails, saying that it cannot tell.

## Tests

`drain_does_not_say`, in `tests/bugs/test_head_and_access.py`.

## Cost

If the node really left just as the head lost its folder, the command fails after 20 s.

## Review

An ordinary drain still ends with "has left". No mistake was found by reading.
