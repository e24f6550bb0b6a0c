# tape-9: a warm cache changes the random numbers of a task's children

**Found by** a tester of promises under faults.

**How it showed.** A cached function or a builder called a task, and the parent then called one that draws. A rebuild in a cold worker raised `NondeterministicTaskError`.

**Cause.** A child's stream follows from its place among its parent's calls, and a cold worker makes more calls.

**Fix.** As for [witness-6](witness-6-childrens-draws-are-not-repeated.md), a result is kept once its worker has had a child that drew.

**Test.** `test_a_result_is_rebuilt_in_a_worker_with_empty_caches`.

**Cost.** As for witness-6.
