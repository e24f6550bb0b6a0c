# R74: a rebuild whose dtype had other metadata was accepted

Found by a tester, in the review of e9aff426.

## How it showed

A frame's column had `metadata={"unit": ...}` in its dtype, read from a file that then changed. Readers got "USD" before a node was killed, and "EUR" after, with no error.

## Cause

A frame's canonical form grouped its numeric columns by `dtype.str`, which leaves out the metadata.

## Fix

A column with metadata is digested as an array of its own, with its whole dtype.

The same mistake was in the forms of subclasses, which had their base's form and so lost their own attributes. pandas' arrays now have their forms by exact type.
The new forms of [R1](R1-date-index.md) leave a frame's declared attributes in the digest, and only a default fill value is normalised.

## Tests

`dtype_has_other_metadata` in `tests/bugs/test_more_lineage.py`, `differs_slightly` in `test_keeping_guards.py`, and `test_a_form_leaves_out_nothing_that_a_reader_can_see` in `tests/test_trust.py`.

## Cost

None that we could measure.

## Review

See [the review of the worker's rule](../trusted-results.md#review), which mended three regressions.
