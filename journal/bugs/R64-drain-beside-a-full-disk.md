# R64: one node's full disk makes another's drain run out of time

Found by a tester, in the review of e9aff426.

## How it showed

One node's full disk makes another's drain run out of time, and 25,000 tasks run again.

## Cause

Files and lines are those of e9aff426.

- [operating 8](../finds/operating.md#8-one-node-with-a-full-disk-makes-other-nodes-drains-run-out-of-time): crates/core/src/policy/fleet.rs:441 `next_heir` goes round all nodes, and `Adopt` has no refusal. Stuck offers fill the window of 512, and each waits for 2 s (store/handover.rs:19-21, 70, 106).

## Fix

An heir with no room to spare says so at once, with the `Dropped` that it used to send only when it gave up. The owner asks another, and passes that one over for 5 s.
The heir still tries, since every other may be full too. So a value may be fetched twice, and one of the copies is then spare.

## Tests

They are in `test_operating.py`, and were expected failures. `pytest tests/bugs -k "drains_in_time_though"` runs those and their controls.

## Review

A node with 250 doubted and plain results drained in 3 s beside two full nodes and two sound ones. One of the sound ones was then killed, and every value was right.
With only full heirs the drain runs out of time, as before, and nothing is lost.
