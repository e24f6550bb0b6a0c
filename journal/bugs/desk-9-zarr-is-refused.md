# desk-9: Dask cannot write a Zarr array to a disk

Found by a tester of the clients and connectors. Its kind is other promise (model-labelled). The release was right.

**How it showed.** With Zarr 3.1.6, `x.to_zarr("a.zarr")` under `tenure.dask.get` raised "This graph stores into an array in memory". So did `dask.array.store` and xarray's `to_zarr`, and a writer of files that lists the chunks which it has done. The test has a small stand-in for Zarr.

**Promise.** `docs/api.md` refuses `store` only into an array in memory (P154).

**Cause.** `_store_chunk` in `_connectors/dask_operations.py` takes any change to the target's pickle for a lost write. Zarr's default codec caches `_zstd_codec` at its first write. The fix of arrival-2 leaves out only the constants that are attributes of the job's own target.

**Fix.** If a write has changed the target, `dask_targets.store_chunk` reads the chunk from a copy that was pickled before the write. It raises only if that copy lacks it. A target that cannot be read passes if it has written a file, and none of its arrays, buffers or containers of numbers has changed. It costs two reads of each such chunk.

**Test.** `test_an_array_on_a_disk_may_have_a_part_that_caches`.
