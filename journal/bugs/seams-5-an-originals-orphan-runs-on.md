# seams-5: a twin's child runs beside its original's orphan

## How it showed

A reviewer of the core's design found it. A handed-over task returned as its lender's node went silent, and left a child that wrote a file. Its twin ran again, and 26 s after the verdict both children were writing.

## Cause

The twin's owner assumed that all had stopped after one lease. The first child was an orphan, whose lease the driver went on renewing.

## Fix

Once the originals' leases have run out, the driver revokes their orphans. The twins stay confined until it says that none has a lease. See [the design](../hand-over-at-any-size.md).

## Tests

`child_of_an_original_that_has_returned`.

## Cost

The driver keeps the name of each such original until the job ends.
