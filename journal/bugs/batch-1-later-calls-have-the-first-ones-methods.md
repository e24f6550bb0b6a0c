# batch-1: The later calls of a joblib batch had the first one's methods

A full test run found it. It came with a0f6df86, the fix of docket-9. Its kind is "wrong answer" (model-labelled).

**How it showed.** Each call of a batch assigned a global, and an argument's method read it. With a large array among the arguments, all the calls of one batch gave the first one's value. It did so in every run, whatever the load.

**The cause.** Such calls are pickled apart, and the worker clears `Task.settled` so that each brings its own methods. The class also counted as one that the task had met late and changed, so no later pickle replaced it.

**The fix.** That rule now holds only for a class that is still settled.

**The test.** See `test_each_call_in_a_batch_of_joblib_shares_its_globals_with_methods`.
