# W41: a Polars column named like a regular expression had no stable digest

## How it showed

Two equal frames with a column `^a.*$` had different digests, so a rebuild would have been refused.

## Cause

Polars' methods select a series by its name, and took that for a pattern.

## Fix

The column is renamed before it is hashed.

## Tests

`test_a_polars_column_that_is_named_like_a_pattern_has_one_digest`.

## Cost

None.

## Review

It held against new programs in an independent review.
