# quants-25: A shock missed children, other results and actors

Found by a tester of the clients.

**How it showed.** A task changed a global and gave a `put` trade to a child, which read the driver's value. A shock was also missed if trade and scenario were both results, or if an actor valued its own trade.

**Cause.** A task passed on only the globals that the driver had changed. Results share globals only with the task's own code, and what an actor's argument changes is its own.

**Fix.** A task that is given a handle, and mentions a global of that value, now passes its own copy on to its children, which costs them its pickle.
Among a task's results, the first whose code changes a global lends its copy to the others, by the rules that hold between a task and a result (`_Lender` in `result_globals.py`). That costs a digest of each such global.

**What is left.** Two results share nothing that the change does not name, as with `FX.shift()` or a second name for the table. Nor do they share a global for which each has the same code, since that may be a memo of each one's own settings.
What an actor's argument changes is its own in the cases of [quants-20](quants-20-kept-trade-misses-a-move.md). No fix for these has been tried.

**Test.** `test_shocks_of_scenarios.py` and `test_changes_by_results.py`.

**Closed** by [one namespace for the script](../one-namespace-for-the-script.md), which deleted the mechanism above. It gives the right answer.
