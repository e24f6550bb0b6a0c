# Tasks, generators and actors together, under faults

A tester of the core ran a recorded load on e24b8baa, and then tried the breaks that the code suggested. The load found nothing.
The directed trials found eleven bugs, whose pages are `journal/bugs/ledger-*.md` and whose tests are in `tests/ray_core/test_actors_among_tasks.py`.

## The load

Each run had ten nodes, two drivers and a head, in separate network namespaces. Random programs ran in the drivers, in tasks and in actors.
They mixed tasks, `put` values, generators, actors' calls and streams, cancels and restarts. They passed handles inside values, items, exceptions and pickles.

There were 16 runs of about two minutes. They had 93,916 requests, 43,835 reads that were checked byte for byte, 36,830 runs of tasks and 29,020 runs of calls.
They met 301 faults of members, and 44 workers were killed besides. Nodes were killed, powered off, paused, cut off one way or both, drained and restarted.
Drivers and heads failed too, single links were cut, and the cluster was split. One run had no fault, one had standby heads, and five had stores of 16 MiB, which spilled.

Seven more runs never started, and two were stopped as they started, because the load gave `init` an argument that it rightly refuses.

## What held

The judge was written for this load, and caught each of eleven forged records. It found no breach of these rules:

- Every read and every task's input has the right bytes, and every stream has the right length.
- An error needs a cause. The 826 errors for a lost owner and the 13 for an unavailable actor were all allowed.
- A read of a dead worker's own result fails within 10 s, unless the reader's or the owner's node has a fault.
- No request of a live process is unanswered at the end.
- A driver's task runs at least once if it has no borrowed input, and no task runs twice when there is no fault.
- An actor's calls start in order, run no more often than their retries allow, and never reach a process that has a successor.
- No actor restarts without a cause. Only the last eight runs recorded enough to judge this.
- At the end the stores are empty, no actor is left, nothing was repaired, and no member has panicked.

The judge is lenient in three ways. It allows any `ActorUnavailableError` from a call with limited retries. It allows a lost owner's error after any fault of the reader's
or the owner's node. And it allows any error in a worker that died soon after a fault of its node or driver.

Two runs of 60 s of quick random calls, crashes, kills and cancels checked about 20,000 results and streams, with no wrong value or hang.
An actor restarted through nine deaths of its node. Names stayed unique through restarts of a head with an empty folder. Fifty generators were read in step on one CPU.

## What this record cannot show

- It does not show the 30 s of promise 3 under load, since memory was judged only at the end. Nor does it show the use of disks.
- It does not show needless rebuilds after a fault, the places of copies, or the clocks of suspicion, verdicts, leases and takeovers. Calls' failures were not timed.
- No fault lasted a minute, so the limits of 5 minutes and more were not reached. Nor was the brief's scale, and no disk failed.
- Its tasks were deterministic, wrote no files and had no fallbacks, and its jobs shared no handles. So it lacks the triggers of several known bugs, and of ledger-1, 6, 7 and 11.
- It says nothing of a task's state, shipped code, connectors, packages, saved runs, sharing, the operator's commands, security or upgrades.

## Leads

- A task that holds the only unit of a resource creates an actor that needs it, and waits for a call. It had not ended after 60 s. A child task borrows the unit at once.
- An actor cannot restart once the owner of its constructor's argument has died.
- A call that crashes its actor uses up the retries of the calls behind it, which then fail though they never started.
- A signal stopped the worker of a generator with `keep=True` for 3 s, and its random stream ended with `NondeterministicTaskError`. That is close to record-9.
- Under repeated kills, an actor that a much-retried task had created was not restarted for 17 s. One retry of that task also waited 25 s after a plain kill. Neither was traced.
- One drain of 32 exited with 1. An actor may rightly have held it up.
