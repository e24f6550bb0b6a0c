# R3: tasks missed an attribute of a global that derives from `dict`

Found by the outside tester. We reproduced it on e9aff426 before any change: `BOOK.fx` and a cell of a `dok_matrix` gave 1, 1, 1 for 1, 2, 3.

## Cause

The watch over a function's variables guessed what a value's parts were. It took whatever derives from `dict` for its keys and values,
whatever is hashable or read-only for a constant, and a failed comparison for "unchanged". [R37](R37-unpickled-arrays.md),
[R38](R38-views-at-one-address.md), [R39](R39-more-changes-to-globals.md) and [R46](R46-hashable-views.md) have the same cause.

## Fix

The rule is now a checksum of what the function's own reducers give (`_contents.py`). If that cannot be taken, the value counts as changed.
Three shortcuts only save time (`_watch.py`):

- A list of exact classes are constants, such as `date` and `Decimal`.
- Built-in containers, and the job's instances that leave their pickling to Python, are compared part by part, by identity. Their class, their `__dict__`
  and their unset slots are parts too. There is no limit on their size.
- An array in the store's memory is not read while the kernel has seen no write to that memory. It is known by a weak reference.

The watch begins before the function is pickled, and is asked again afterwards. It does not compare whole pickles, since those of
equal code differ, and a function that is sent again loses what its tasks have left in the worker.

## Tests

`derives_from_dict` and `global_sparse_matrix` in `tests/bugs/test_outside.py`, and `tests/test_watch.py`.

## Cost

The caller's CPU for one call, on a busy machine.

| The function mentions | Before | Now |
|---|---|---|
| A number, or a dict of 50 entries | 11 to 16 µs | 14 to 19 µs |
| A dataclass, an enum, a cached or a remote function | 11 to 19 µs | 60 to 110 µs |
| A view of 80 MB from `get` | 11 µs | 38 µs |
| A small frame | 0.1 ms | 0.2 to 0.5 ms |
| An array of 80 MB | 12 ms | 12 ms |
| A dict of 100,000 entries | 5.7 ms | 4.5 ms |
| 100,000 instances | 33 ms | 53 ms |
| A `dok_matrix` of 150 cells | Not read | 3.8 ms |

A million calls beside a view of 80 MB, a dict of 500 entries and a dataclass took 194 s, and the driver's memory stayed at 361 MB.

An array that maps a file is now read at each call, as is a view that was spilled to disk, and any view once native code has written to one.
A `__getstate__` runs at each call. If it gives something new each time, the function is sent for each call, and its tasks keep no state:
600 such calls beside an array of 8 MB took 23 s.

## Review

A tester compared about 170 programs with one process and with e9aff426, on Python 3.11. They had values of pydantic, attrs, pandas, Polars, SciPy, SymPy and
others, changed and unchanged. A few ran in nested tasks, threads, an Executor and Dask. The tests are in `tests/bugs/test_watched_variables.py`, and
[R40](R40-a-modules-large-book.md#review) has the finds in modules.

- Mended: a change to an attribute of a function under `singledispatch` was missed, as before. The watch had a copy of the attributes.
- Left: native code's first write to any view has each function sent again that mentions another, and its tasks lose their state (`a_native_write_to_another_view`).
  The kernel is asked about the whole mapping. That was right before.
- Left, with no test: `gzip.compress` writes the time, so a `__getstate__` that uses it has its function sent again each second. That was right before.
  As before, tasks miss a new `__bases__` and an array's `writeable` flag, and a strided array of padded records is sent for each call.
