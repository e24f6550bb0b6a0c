# twins-52: a twin waits 26 s after its lender's death

## How it showed

It was known from the design of hand-over. A worker that had handed over a pending task died on a live node. If that task wrote a file, raised or used an actor, it waited 26 s before it ran again.

## Cause

The twin's owner waited for the originals' leases to run out, though the lender's node could say when they had ended.

## Fix

It asks that node. See [the design](../hand-over-at-any-size.md). If the whole node is lost, the wait remains, but it now counts from the start of the node's silence and not from the verdict.

## Tests

`runs_again_soon_after_its_lenders_death`.

## Cost

The question is repeated up to four times a second while an original runs on.
