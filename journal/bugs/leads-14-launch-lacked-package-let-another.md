# leads-14: a launch that lacked a package let another version in

Found by a tester of known leads.

## How it showed

The third launch printed values from two versions.

## Cause

The manifest forgot a package that one launch lacked.

## Fix

It inherits packages as it does modules.

[Version 2 of saved runs](../saved-runs-2.md) has the design and its costs.

## Tests

`lacks_a_package`, in `tests/resuming/`.
