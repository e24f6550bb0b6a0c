# W13: Dask's lock locked nothing, and writes to a mapped file were dropped

## How it showed

`da.store(..., lock=True)` lost chunks that shared a block. An Executor's calls filled in copies of a global `np.memmap`, and the file stayed empty.

## Cause

Dask gives a scheduler that it does not know a lock that holds within one process. Only the joblib backend guarded mapped files.

## Fix

A task of `store` or `to_hdf` that has such a lock is refused as it is pickled, before it can run. A lock for reading is left alone, since it only guards a library
against threads. The guard is now in the pickler of all three pools, and also covers arrays over `mmap`, `SharedMemory` and `multiprocessing`'s arrays.
They arrive read-only, so a write raises.

## Tests

`store_with_a_lock` and `writes_to_a_mapped_file` in `tests/bugs`. `write_to_shared_memory_raises` and `refuses_a_lock_only_for_writing` in
`tests/test_pools.py`. `refuses_to_hdf_before_it_writes` needs no PyTables, since nothing runs.

## Cost

`lock=True` is the default of `da.store`, so a plain call now raises, and says to pass `lock=False` or a real lock. A call that used such an array as scratch space must copy it.

## Review

An independent search. `multiprocessing.Value`, `RawValue`, `RawArray` and a file that is open for writing, each as a global. All raise. So does `to_hdf`.
