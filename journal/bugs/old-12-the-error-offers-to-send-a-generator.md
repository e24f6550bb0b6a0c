# old-12: the error offers a line that makes tasks draw alike

## How it showed

A reader of the journal found it. With the `send` line of a `StateError`, four tasks drew the same number from a generator that had no seed.

## Cause

The error offered `send` for any value that can be pickled.

## Fix

It leaves out a variable that holds a random generator.

## Tests

`the_error_offers_no_line_that_would_send_a_generator`.

## Cost

None was seen.
