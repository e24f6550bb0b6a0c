# quants-25: A shock missed children, other results and actors (open in part)

Found by a tester of the clients.

**How it showed.** A task changed a global and gave a `put` trade to a child, which read the driver's value. A shock was also missed if trade and scenario were both results, or if an actor valued its own trade.

**Cause.** A task passed on only the globals that the driver had changed. Results share globals only with the task's own code, and what an actor's argument changes is its own.

**Fix.** A task that is given a handle, and mentions a global of that value, now passes its own copy on to its children, which costs them its pickle. Nothing was built for the other two cases, for lack of time, and the actor's has no test.

**Test.** `test_shocks_of_scenarios.py`.
