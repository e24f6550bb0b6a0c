# K23: two drivers that were cut off together repeated finished work

## How it showed

`check.py --theme partitions --seed 27061` broke B10 and D1. Two drivers were cut off for 7 s, and could still hear each other. Nobody was declared dead, but finished
tasks of both ran again. Cut down, each repeated about 55 of its 136 tasks. If each was cut off alone, none. No value was wrong.

## Cause

A driver that nobody answers takes itself for cut off, and suspects nobody (`cluster/isolation.rs`). Any peer's answer counted, even another driver's.
So neither took itself for cut off, and each suspected every node.

## Fix

Only an answer from the head, or from a member that is more than a driver, counts. A driver that hears only other drivers has nowhere to run work again anyway.

A driver that is cut off together with some *nodes* still runs the other nodes' work on those. From where it stands, the head and the other nodes may have lost power,
and then the job must go on. That is the guarantees' "a cut is harmless only to the side with most members". Such a repeat is the rebuild for a silent node of
[W9](W9-repeat-cut-short.md), with the protection and the gaps that W9 and [W70](W70-running-attempt-behind-a-cut.md) list. It is open as [K92](K92-driver-cut-off-with-a-node.md).

## Tests

`cut_off_together`, in `tests/bugs/test_checked.py` and in the simulator's `cases/silent_drivers.rs`.

## Cost

A driver that hears only other drivers now behaves as one that hears nobody. Its `pickle.loads` of a dead owner's name waits until it hears a node or a head.

## Review

By somebody who did not write the fix, by reading and by the simulator's seeds. Nothing broke. A read still gives up after its own 8 s, so promise 4 holds for a driver that hears only drivers.
A member whose profile is not yet known counts as a node, as every member did before.
