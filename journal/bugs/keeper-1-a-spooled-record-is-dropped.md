# keeper-1: a record that waited on the head's disk loses its bill

## How it showed

A tester of the operator's tools found it. The history was away as a job ended, and the head was restarted. The job was billed 0 of 40 CPU seconds.

## Cause

The new head first saved the driver's last report, which has no work in it. It then dropped the spooled record, since the history had a final one.

## Fix

A spooled record has the parts of its bill, and is joined with the saved one (`Record::joined_with`). The nodes also keep their parts until a head has saved them.

## Tests

`waits_on_the_heads_disk`, for a restart and for a takeover.

## Cost

See [bills as sums of parts](../bills-as-sums-of-parts.md).
