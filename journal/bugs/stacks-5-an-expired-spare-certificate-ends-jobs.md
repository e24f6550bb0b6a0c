# stacks-5: an expired spare certificate ends jobs

## How it showed

A tester of older libraries and certificates found it. An identity's file has an old and a renewed copy of an intermediate certificate. When the old one expires, running jobs end and commands are refused.

## Cause

`Identity::read` takes the earliest end of all the certificates in the file, and not of those on the verified path.

## Fix

None has been built yet.

## Tests

`the_expired_copy_of_a_renewed_intermediate`, `the_old_copy_of_a_renewed_intermediate`.
