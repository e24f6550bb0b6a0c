# quants-21: A result's method kept its own cache

Found by a tester of the clients.

**How it showed.** A task bumped a cached market, and another task's trade gave a delta of 0.

**Cause.** The result had its own copy of the cached function. A global that the result's code assigns is its own too.

**Fix.** The result now uses the task's cached function, if their code is equal. What it loads on first use reaches the task, by the fix of [shocks-6](shocks-6-results-assignment-is-missed.md).

**What is left.** If the task that made the result had loaded the global already, and the reading task has not, each has its own copy. No fix for that has been tried.

**Test.** `test_shocks_of_scenarios.py`, and `test_a_change_that_a_result_keeps_is_seen_or_refused`.

**Closed** by [one namespace for the script](../one-namespace-for-the-script.md), which deleted the mechanism above. The task that reads the result raises.
