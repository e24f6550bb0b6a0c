# keeper-13: a byte order mark in the token file lets the secret travel

## How it showed

A tester of the operator's tools found it. A folder whose `.env` had the secret was submitted and stored.

## Cause

Python looked for the secret with its mark, which Rust strips.

## Fix

There is one reader, as for [keeper-5](keeper-5-a-key-from-standard-input-travels.md).

## Tests

`byte_order_mark`.

## Cost

None.
