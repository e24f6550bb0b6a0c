# T30: a dead holder's value moved to disk early, which failed a test now and then

## How it showed

`the_limits_hold…` in `tests/test_heads.py` saw the value leave memory up to 0.2 s before its lower bound, in 3 runs of 200 under heavy
disk load. No promise was broken.

## Cause

Outages of the head that are less than 12 s apart count as one, and what a dead node holds moved to disk 14 s after that began. That
assumes that the node died before the outage. In `…through_a_second_takeover` it dies after the first takeover, so its value left
memory about 12 s after its death, though the verdict was on time. It took a first takeover that was slow enough for the driver to miss
the head.

With etcd paused for 1 to 2 s in that takeover, the value left after 12.0 to 13.1 s, and three runs of five missed the bound.

## Fix

A node that answered a ping during the outage was alive then, so the move waits until 20 s after that answer (`node/parking.rs`). The
same five runs then gave 15.1 to 19.0 s, at least 4.8 s above the bound. The test is unchanged.

## Tests

`a_verdict_is_not_late_for_an_outage_that_its_member_outlived` in the simulator's `cases/verdicts.rs`.

## Cost

One entry for each peer that answers during an outage. The move still begins within 22 s of the death.

## What is left

That test's upper bound of 10 s is on the attempt that counts, which may start only after the verdict. With etcd paused for 4 s as the
head was lost, that took 10.8 s, though the first read had raised after 8.2 s.

## Review

It was only read. An answer that comes late does not count, and several verdicts take the earliest sweep. No fault was found.
