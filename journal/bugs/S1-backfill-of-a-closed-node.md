# S1: a task was recalled from a node and sent back to it, for as long as that was isolating another

## How it showed

Simulator seed 26424: a ready task went to and fro 2,000 times in 11 s, beside an idle node.

## Cause

A node that takes no work says that all its CPUs are taken. But it went on offering them as backfill, so the submitter ranked it first.

## Fix

It offers no backfill then (`runner/demand.rs`).

## Tests

`a_closed_node_offers_no_backfill`, in that file.

## Cost

None is known.

## Review

Somebody else read the change, and found nothing. No new program was run.
