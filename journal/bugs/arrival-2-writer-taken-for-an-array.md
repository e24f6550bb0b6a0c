# arrival-2: A writer of files was refused as an array in memory

Found by a tester of the fixes to callers' values. Its kind is other promise (model-labelled). The release was right.

**How it showed.** `dask.array.store` raised `ValueError` if its target wrote files and also kept a counter or a cached property.

**Cause.** `dask_operations._store_chunk` took any change to the target's pickle for a lost write.

**Fix.** Counters and cached properties are now left out. See arrival-9 for what that lets through.

**Test.** `test_an_array_can_be_stored_through_a_writer_of_files`.
