# desk-29: joblib runs a book of several kinds of trade one call to a task

Found by a tester of the clients and connectors. Its kind is other promise (model-labelled). The release was right.

**How it showed.** A `Parallel` called `trade.price` for 30,000 trades of two classes in turn. It took 39 s, and 1.4 s in the release, on a busy machine. The job did not use QuantLib. In the test, 200 calls in batches of 50 ran as 200 tasks.

**Promise.** No sentence promises the speed, but joblib's `batch_size` no longer has any effect on such a book.

**Cause.** `_by_function` in `_connectors/joblib_backend.py` cuts a batch wherever its function changes, so that a worker can refuse a changed date of QuantLib's between tasks.

**Fix.** A batch is one task again. Where its function changes, the worker asks `leftovers` whether a call has left a module or a setting changed. Only then does it stop, and the caller submits the other calls, cut by function.

**Test.** `test_a_batch_of_several_kinds_of_trade_is_one_task`.
