# K23: two drivers that are cut off together repeat finished work (open)

## How it showed

`check.py --theme partitions --seed 27061` broke B10 and D1. Two drivers were cut off for 7 s, and could still hear each other. Nobody was declared dead, but finished
tasks of both ran again. Cut down, each repeats about 55 of its 136 tasks. If each is cut off alone, none. No value was wrong.

## Cause

Read from the code, and not confirmed: any peer's answer counts in `Isolation::on_answered`, even another driver's. So neither takes itself for cut off, and each suspects every node.

## Fix

None has been tried.

## Tests

`cut_off_together` in `tests/bugs/test_checked.py`, which is expected to fail.

## Cost

None.
