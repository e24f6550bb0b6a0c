# leads-3: Dask's `to_parquet` left the driver's folder empty

## How it showed

A tester who followed old leads found it. The nodes lacked that folder, and the files were on their own disks.

## Cause

Dask makes the path absolute, and each task makes the missing folders.

## Fix

While a graph runs, the caller keeps a hidden file in each local folder that Dask's writers name. A task that cannot see it raises before it writes. Comparing the folders' identities was rejected, since only some shared file systems have one.

## Tests

`to_parquet_fills`.

## Cost

A driver that is killed leaves that empty file behind.
