# arrival-9: A store into a cached property's array is lost

Found by a tester of the fixes to callers' values. Its kind is lost data (model-labelled). The release has it too.

**How it showed.** The target of `dask.array.store` keeps its array under `functools.cached_property`. The store succeeds, and the caller's array still has only zeros.

**Cause.** Since the fix of arrival-2, `dask_operations._stores_of` leaves out every cached property, whatever it holds.

**Fix.** Only attributes that are constants, such as numbers and paths, are left out.

**Test.** `test_a_store_into_a_cached_propertys_array_is_kept_or_refused`.
