# L10: a draining node sent each result to many heirs

## How it showed

A node had 136 MiB to hand over, which needs 12 s of its link. It was not empty at the limit of 30 s, so it left, and results that only it
could rebuild were lost. The other stores were left with duplicates.

## Cause

An offer was made again after 2 s, and its owner named the next heir each time. The new downloads shared the link with the old ones,
so each round made the next more certain.

## Fix

An offer is made again only when the link is not what it waits for (`store/handover.rs`). That is so in two cases:

- No copy on offer has been uploaded or adopted for 2 s. The heir has died, has no room, or has a hung disk.
- The offer is ten times older than the link would need for all that is on offer, at the best pace of this drain. The heir is far
  slower than others were.

The draining node decides this from its own uploads, so the owner keeps no record of heirs. The owner now also pings an heir, so that one
that has stopped is soon passed over.

## Tests

`hands_each_result_over_once` in `tests/bugs/test_store.py`. In `crates/sim/tests/cases/drains.rs`: a slow link, an heir with no room,
one with a hung disk, and one that is far slower than the others. None was replaced.

## Cost

Reasoned, not measured. No message changed.

- An heir that has failed is replaced when the other transfers have ended, where it was after 2 s.
- If every heir so far is slow, the node cannot tell that from a slow link of its own, and waits for them.
- A node that needs more than `--drain-timeout` to send its results once still leaves at that limit, if it was stopped by SIGTERM.
