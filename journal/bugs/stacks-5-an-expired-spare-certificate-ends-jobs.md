# stacks-5: an expired spare certificate ends jobs

## How it showed

A tester of older libraries and of certificates found it. An identity's file had an old and a renewed copy of an intermediate. When the old one expired, jobs ended and commands were refused.

## Cause

An identity ended with the earliest certificate in its file, whether or not its path needed that one.

## Fix

It ends when its chain would no longer verify (`Identity::without_spares`). `tenure cert show` reads no authorities, and still prints the earliest date.

## Tests

`the_expired_copy_of_a_renewed_intermediate` and `the_old_copy_of_a_renewed_intermediate`.

## Cost

A handshake verifies the chain again if one of its other certificates ends before the holder's.
