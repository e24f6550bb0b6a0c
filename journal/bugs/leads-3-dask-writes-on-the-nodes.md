# leads-3: Dask's `to_parquet` left the driver's folder empty

## How it showed

A tester who followed old leads found it. The nodes lacked that folder, and the files were on their own disks.

## Cause

Dask makes the path absolute, and each task makes the missing folders.

## Fix

A task raises before it writes, unless its folder has the identity of the caller's, or the driver can see a file that the task makes there for a moment.
At first the caller kept a file there while the graph ran. A tester found that later tasks listed it (arrival-1).

## Tests

`to_parquet_fills`.

## Cost

One question to the driver for each worker and folder, on a file system with no common identity.
