# desk-23: A global view of records, dates or windows is parted from its array

Found by a tester of the clients and connectors. Its kind is wrong answer (model-labelled). The release has it too.

**How it showed.** The script has a structured array `BOOK`, and `PRICES = BOOK["price"]`. A task wrote to `BOOK`, and `PRICES` still had the old numbers, with no error. So did slices of dates, strings, objects and masked arrays, and the views from `sliding_window_view`, `diagonal` and `broadcast_to`. An Executor is wrong only for objects, sliding windows and masked arrays. Arguments are wrong for objects and masked arrays.

**Promise.** `docs/state.md` says that a global keeps the memory that overlapping slices share.

**Cause.** `_of` and `_is_plain` in `_values/slices.py` join only writable views of numbers whose base is a plain array. Any other is silently copied apart.

**Fix.** Views of any type without objects are joined, also if they are read-only or come from `as_strided`. Masked arrays and arrays of objects are pickled in other ways, and are still parted.

**Test.** `test_a_global_view_of_any_kind_shows_a_write_to_its_array`.

**Second pass.** Views of arrays of objects are now joined too, and so are the cells and the masks of masked arrays. A view that its array's own cells lead to is still a copy, since it would be loaded before that array has any memory.

No fix for that case has been tried, and nothing shows that none exists. Raising at the call would refuse the tasks that only read the two, which are right today.

**Closed.** Such an array is now pickled as an empty one of its shape, whose cells are copied in once they are loaded. So its memory is there for the view.
