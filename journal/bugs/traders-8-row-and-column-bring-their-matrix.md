# traders-8: A row and a column bring their whole matrix

A tester of the clients and connectors found it at 0b8efb89. 0.2.0 is right. Its kind is "leak" (model-labelled).

**How it showed.** A simulation returned its final values and one sample path. Its result was 250 times as large as in 0.2.0, with no warning, and the changelog has no step for it.

**The cause.** The two share one cell, so `_of` in `_values/slices.py` kept them over one block of memory, which spans the matrix.

**The fix.** A result's views are sent apart and read-only if their block would exceed 1 MiB plus eight times their own size. So no write can be missed.

**The cost.** A write to such a column now raises `ValueError`, where 0.2.0 allowed it. Globals, arguments, `put` values and a pool's results still bring the whole block.

**The tests.** See `test_a_row_and_a_column_do_not_bring_their_whole_matrix`, and `tests/values/test_sparse_slices_of_results.py`.
