# desk-1: The calls of one batch write to each other's slices

Found by a tester of the clients and connectors. Its kind is wrong answer (model-labelled). The release was right.

**How it showed.** Each call is a closure over a rolling window, `history[i:i + 5]`, and takes off its mean in place. With joblib's default batches, 1,882 of 2,000 values differed from loky's, with no error. A default argument does the same, and so does `Executor.map` with a `chunksize`.

**Promise.** `docs/api.md` says that each call has its own copies, also within a batch (P148).

**Cause.** `slices.dump` in `_values/slices.py`, with `only_of_variables`, joins the views among all the pickle's variables. Those include the closures and defaults of every call in the batch.

**Fix.** If a task's pickle has arrays that share memory, its calls are pickled apart, and each keeps its own together. The same goes for their results. Such a batch then copies the script's globals for each call. That cost was not timed.

**Test.** `test_a_call_does_not_write_to_the_window_in_anothers_closure`.
