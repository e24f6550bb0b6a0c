# desk-27: Three more of Dask's writers leave the caller's folder empty

Found by a tester of the clients and connectors. Its kind is lost data (model-labelled). The release has it too.

**How it showed.** A node had its own folder at the path to which the driver wrote. `to_orc`, `to_npy_stack`, and `to_parquet` with Arrow's `LocalFileSystem` all succeeded, and left no data in the driver's folder. Plain `to_parquet`, `to_csv` and `to_json` raise there. It is what the fix of leads-3 left.

**Promise.** No sentence forbids it, but a write that has succeeded is silently missing.

**Cause.** `_folder_written_by` in `_connectors/dask_operations.py` knows only fsspec's `OpenFile` and the wrapper of `to_parquet`, each with fsspec's local file system.

**Fix.** The caller also finds the folders of the tasks of `to_orc`, `to_npy_stack` and `to_hdf`, and unwraps Arrow's file system. `to_hdf` has no test, for lack of PyTables. The target of `store` may be anything, so its worker notes the files that Python code writes, and checks their folders. That covers `to_zarr`, and costs a question to the driver for each folder. A target's native writes are not seen.

**Test.** `test_each_writer_of_dask_fills_the_callers_folder_or_raises`.

**Second pass.** A target's native writes are now noted too. The suspicion reproduced with Arrow. The check of `to_hdf` still has no test.
