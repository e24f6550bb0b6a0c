# quants-21: A result's method kept its own cache (open in part)

Found by a tester of the clients.

**How it showed.** A task bumped a cached market, and another task's trade gave a delta of 0.

**Cause.** The result had its own copy of the cached function. A global that the result's code assigns is its own too.

**Fix.** The result now uses the task's cached function, if their code is equal. Nothing was built for a global that is loaded on first use, for lack of time.

**Test.** `test_shocks_of_scenarios.py`.
