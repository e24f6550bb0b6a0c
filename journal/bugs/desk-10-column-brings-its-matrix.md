# desk-10: Two slices of one column bring their whole matrix

Found by a tester of the clients and connectors. Its kind is other promise (model-labelled). The release was right.

**How it showed.** `f.remote(prices[1:, j], prices[:-1, j])` has 40 KB of arguments. It raised `ObjectStoreFullError`, since they took 152.5 MiB and the store had 100. A result does the same.

**Promise.** `docs/guide.md` says that strided views are copied (P15 and P16). The store's error is for a value that can never fit.

**Cause.** Since the fix of values-12, `_span_of` in `_values/slices.py` sends every byte from the views' first to their last. For a column that is the whole matrix.

**Fix.** Views whose axes run along their array's are made over a copy of only the rows and columns that they have.

**Test.** `test_two_slices_of_a_column_travel_without_their_matrix`.
