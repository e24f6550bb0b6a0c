# keeper-14: a key that every user can read is accepted on standard input

## How it showed

A tester of the operator's tools found it. A head started with an identity of mode 644.

## Cause

Only a path's mode was checked.

## Fix

The same check is made of an open file, unless that has no name.

## Tests

`standard_input_that_every_user_can_read`.

## Cost

A head or node whose identity has such a mode no longer starts. Run `chmod o-r` on it, and replace the key.
