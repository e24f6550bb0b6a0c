# desk-24: The slices in a fixed argument of `map` are parted

Found by a tester of the clients and connectors. Its kind is wrong answer (model-labelled). The release has it too.

**How it showed.** A curve has a column of rates and its long end, as views of one matrix. Each call bumps the rates and sums the long end. `f.remote` gave 1 and 2, and `f.map` with the curve as a keyword gave 0 and 0, with no error. With contiguous slices the item raises "read-only" instead.

**Promise.** `docs/state.md` says that an argument keeps the memory that overlapping slices share, and excepts only a batch's items. `docs/batches.md` says that changing a fixed argument is safe.

**Cause.** `slices.among` in `_values/slices.py` looks for views with `reach.objects_in`, which does not look inside the `Harness` that holds the fixed arguments.

**Fix.** The search for slices now enters the runtime's own records, and closures.

**Test.** `test_a_fixed_arguments_slices_share_their_memory`.
