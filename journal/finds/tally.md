# A recorded load, and a test of the recent changes to the core

A tester of the core ran a recorded load, and read the changes to the core since e24b8baa. There are 17 finds, whose pages are `journal/bugs/tally-*.md`.
The load showed one, tally-10. The others came from reading the code and crossing two features. Seven are regressions: tally-3 to tally-8, and tally-15. So is half of tally-12.

## The load

Each run had eight nodes, two drivers and a head in separate network namespaces. The drivers mixed tasks, kept random results, `put` values, nested tasks,
generators, batches, actors' calls and streams, retries, cancels and each other's handles, and dropped inputs at random.
Some runs had drivers with disks of 64 MiB, links of 40 Mbit/s, stores of 16 MiB, or two priorities.

The 16 runs had 143,089 requests, 63,448 checked reads and 341 faults. Nodes were killed, powered off, paused, cut off, drained and restarted.
Workers and heads were killed, and drivers were paused and cut off for up to 24 s. One run had no fault. Two more were stopped for a new build, and were not judged.

The judge was written for this load, and caught each of seven forged records. Its rules were these:

- Each name has one value, in every read and in the inputs of every value that was read. No fallback counts, and each stream has its length.
- The only errors are timeouts, and a lost owner in a thread that may borrow. At the end every held result is readable. **One stream had not ended, which is tally-10.**
- A task with no borrowed input runs at least once, and none runs twice with no fault.
- A plain actor's calls first start in order, and never in a process that has a successor.
- A read of a killed owner's handle fails within 10 s. All 928 did.
- A value whose last holder was killed is freed by its owner within 30 s. All 690 were. Only the last seven runs had these two rules, and no forgery tested them.
- At the end the stores empty within 30 s, nothing was repaired, and no member has panicked or exited.

## What else held

- Six random series of deaths, pauses, drains and restarts of the head lost none of a silent driver's 90 results, after the fix of keeping-7.
- Tasks, generators, calls and constructors got their kept inputs after a pause of both machines for 55 s.
- A node that came back from a cut kept no copy of a job that had dropped it or ended meanwhile, even under a head with an empty folder.
- Archived rebuilds and values that were kept for their names left shared memory in time.
- Thirteen ways to reach a driver's handle or actor, from methods and from tasks, outlasted that driver's pause of 14 s, with and without a head.
- None of 7,341 calls with 0 to 2 retries ran too often under faults.
- A shared actor served, submitted tasks and restarted after its creator's ancestor was cancelled, killed or paused.
- A last try did not wait for a node that another job's actor filled. Each of eight ways to see a random value fixed it.
- Small reads and the error for a dead owner were prompt while kept results filled a slow link.

The fixes of tally-1, 2, 4, 6, 7 and 8 landed meanwhile. The programs that first showed those bugs were run once on them, and gave the right results.

## Runs that failed and are not finds

- A first case of tally-4 passed, since a `wait` that is met at once asks about no further handles.
- A first control of tally-9 counted runs and not parts. The children of its first attempt had run too.
- One trial of tally-15 read its value at once, probably before the pause had taken hold. Three more did not.

## What this record cannot show

- It cannot show the brief's scale (P6 to P8, P10, P56, P57), or the limits of 5 minutes and more (P53, P79, P80, P84, P86).
- It does not show where copies are, needless rebuilds or the memory of rebuilds (P66 to P72). Shared memory was judged only at a run's end.
- It does not time suspicion, verdicts, leases, takeovers, shares or pre-emption (P49, P75, P76, P82, P100, P200 to P218). No driver died for good.
- No disk failed, and no task wrote a file of its own (P18, P88, P89, P99 to P108).
- It says nothing of state, shipped code, connectors, packages, saved runs, the operator's commands, security or upgrades.

## Leads

- A cancelled call with a retry left goes on waiting for a silent lender, and its actor served nobody for 45 s. The documents allow 2 minutes.
- A call with no retries fails while its actor's first start waits for a paused driver's argument. docs/actors.md says that it waits. The release does the same.
- From the code: `is_up` counts a life that is stopping, so the kill of ledger-10 uses a restart, though its page says that it does not.
- From the code: a generator that has yielded is still made void by a pause of its driver, which would end a stream that does not repeat.
- From the code: an actor's `next` that raises a passing error fails the call even after a later `next` succeeds, unless the method reads that item.
