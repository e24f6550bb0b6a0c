# K14: a verdict that nobody heard takes what was made long after it (open)

**Open.** It was there at d808c23. No value is wrong.

## How it showed

`audit_jobs.py --theme everything --seed 2702105`. A node was cut off for 7.6 s, and the head, for 40 s, from 4 s after that began. The node came back and worked on.
When the head returned, handles that the node's workers had made meanwhile raised `OwnerLostError` for good, and 15 finished tasks ran again.

## Cause

The node's 6 s ran out before the head had noticed its own cut, so it gave a verdict that reached nobody. That took effect 39 s later, when the node heard it and ended its workers.

No fix has been tried. A head would have to give a verdict only while it hears most members, or take back one that nobody has learned of.

## What a user sees, and how to avoid it

Just after the head's return, one healthy node loses its workers, and their handles with them. Let the driver own the handles that must last: its results are rebuilt.

## Tests

`verdict_that_nobody_heard` in `tests/bugs/test_checked.py`, which is expected to fail.
