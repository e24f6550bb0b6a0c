# quants-24: A scenario's shock missed a `put` book

Found by a tester of the clients.

**How it showed.** A task entered a scenario that changed a global, and a `put` trade's method read the unshocked value.

**Cause.** A function that mentioned no data shared no globals with its arguments.

**Fix.** It is that of [builders-1](builders-1-argument-misses-a-builders-change.md).

**Test.** `test_shocks_of_scenarios.py`.
