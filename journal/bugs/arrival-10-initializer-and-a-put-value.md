# arrival-10: A `put` value's method misses what a pool's initializer has set

Found by a tester of the fixes to callers' values. Its kind is wrong answer (model-labelled). The release has it too.

**How it showed.** An `Executor`'s initializer sets a global of the script to 5. A call reads 5, but the method of a `put` value that it fetches silently reads the driver's 0.

**Cause.** From a reading of the code, `Pool._pickle_with_variables` shares only the variables that the driver has changed since the `put`. The method keeps its own copy of the rest.

**Fix.** A pool's call is also given each global of the value's code that the pool has sent before. That code then reads the worker's copy.

**Test.** `test_a_method_has_the_global_that_the_initializer_has_set`.
