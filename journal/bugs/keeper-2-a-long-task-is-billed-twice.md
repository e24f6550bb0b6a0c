# keeper-2: a long task is billed twice beside many names

## How it showed

A tester of the operator's tools found it. With over 128 names on a node, a bill of 83 CPU seconds became 153. With over 256, each restart of the head raised it.

## Cause

The bill was the sum of each name's maximum, and a task's seconds could move from its own name to "(other tasks)".

## Fix

A bill is the sum of its parts, and does not depend on names. A node gives each name its row once. Two tables that may have folded different names are not joined row by row.

## Tests

`billed_once_beside` and `names_again`.

## Cost

See [bills as sums of parts](../bills-as-sums-of-parts.md).
