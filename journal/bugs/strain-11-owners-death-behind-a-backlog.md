# strain-11: behind a backlog, an owner's death is reported only when the backlog has gone

## How it showed

A tester of limits found it. An owner dies on a node whose link has a backlog of small values. A read of its handle raises `OwnerLostError` only after that backlog, which took 31 to 58 s.

## Cause

The read's answer is in the ordered stream. Since c06c533e a `Pong` overtakes that stream, so the owner's node never seems silent, and nothing else bounds the read. That commit is inferred from its change, and was not bisected: the test passes on 1acf5991, and fails on d4dfef33.

## Fix

A node that has awaited another's answers at two reviews, 2 s apart, asks whether those results' owners are dead, by an urgent message (`node/late_answers.rs`). The answer is treated like the same news from the head.

## Test

`owners_death_is_reported_behind` in `tests/references/test_small_values_on_slow_links.py`.

## Cost

One message every 2 s to each node on which a worker's result is awaited.
