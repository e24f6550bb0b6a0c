# The audit

It was made by somebody who wrote none of the runtime. `python acceptance/audit.py --seed N` repeats it, as root,
in under two minutes.

## How it attacks

Four drivers of five threads, and four nodes with stores of 8 to 64 MiB, each have a host and a disk of their own.
The drivers lend to each other by name, and inside values. Six schedules of faults run at once, for drivers, nodes,
disks, the head, single links and workers. Outages last 1 to 24 s, on both sides of the verdict and of the slack.
Every submission, read, loan and fault is recorded. `auditing/judge.py` then checks every value, and wants a cause in
the record for every error. Each run first shows that it catches 22 forged records.

| Promise | Attack |
|---|---|
| 1. Exact bytes, after every copy has died | Every node is killed at once. Chains of up to 1,200 bulky recipes are cut. One of several returns is dropped. Stores spill and disks fill. |
| 1. A ready result outlives its inputs' owners | Large outputs of borrowed inputs, of nested handles four tasks deep and of closures. Their lenders are then killed. |
| 2. Never freed while held | Lenders let go 3 s after they offer. Borrowers are paused, unplugged, deafened or muted. Workers' threads keep handles. Forked children drop theirs. |
| 3. Reclaimed in 30 s | At the end the drivers let go and live on. Every store must empty, and the backstop must have repaired nothing. |
| 4. `OwnerLostError` in 10 s, even with a copy | Every read of a dead driver's or worker's handle is timed, with the head killed or paused as well. |
| 5. Runs at least once, with one value | Tasks whose handles are dropped at once. Tasks that return random values, and are read before and after a rebuild. |
| A silent driver carries on, and its own handles read right | No error is allowed on them, in it or in its workers. |
| A task that only carries a lost handle succeeds | Tasks carry handles drawn from all owners. |
| A lost node uses up no retry | Tasks with `max_retries=0`. |
| A name holds nothing, and loads as borrowed or freed | `ObjectFreedError` is allowed only if no offer stood while the name was loaded. |
| Errors pass down. `cancel` spares what has finished | Failing and cancelled parents, with and without `force`. |
| Views are read-only, and valid without their handle | They are kept through churn and faults, and read in forked children. |
| Any thread, and `await` | All of the above. |
| Heads and nodes restart on old or empty folders, and rejoin | During the other faults. All must be members at the end. |
| A one-way cut costs only time | It excuses no error. |
| A drain loses nothing, and exits with 0 | SIGTERM during the other faults. Only one that is cut short excuses an error. |
| Nobody gets in without the secret | No socket listens but TCP ports. Each gets TLS with no key, and the dashboard's pages with near-miss keys. The viewing key is tried as the secret. Another user searches the folders. |

The handshake and the dashboard were also read, and no way in was found.

These promises are **not attacked here**, and rest on their authors' tests: standby heads and etcd, damaged spill
files, kills for memory, recursive `cancel`, that a drain rebuilds nothing, fair shares, resources and their warning,
the bound on workers, `runtime_env` and frozen modules, `Executor`, joblib and Dask, the refusal of other versions,
and what the commands print. Nor are the routes that large values take, the avoidance of slow nodes, the bounds on
what is remembered for observing, or that `explain` rebuilds nothing. No run is known to have read a pack of recipes
back: the simulator and `tests/test_rebuilds.py` do that.

## Findings

Each is fixed, and has a test.

| Found by | What happened | Fix |
|---|---|---|
| Seeds 2, 5, 6 | A driver that was cut off presumed an owner lost, and `pickle.loads` gave it a handle that was never listed. The result was then freed under it. | Loading waits. It is not a read, so promise 4 does not hurry it. |
| The simulator's excuses | A driver that was silent past the slack found a third owner's handle freed, inside a value that it had borrowed. | The lender passes `Retain` on. |
| A probe of `fork` | A child read **other results' bytes** through a view that its parent had dropped. `multiprocessing.Process.start` drops its arguments. | The parent keeps those pins until the child has gone. |
| Seed 1 | Any user could read shipped code in an open `--dir`, or make its folder first. | The folder is private, and one that is another user's is not used. |
| 927b207 | A cycle had the digest of a copy of its start. | The digest marks cycles. |
| 0bb2fa6 | An exception lost its fields in a worker that had imported Dask. | Errors are pickled without Dask's reducer. |

The judge was wrong four times, and was changed after it had failed a run. Seed 1: it misnamed a task's own
exception. Seed 7: a driver came back from its verdict to a paused head, and so could reach nobody and gave up, as
promise 4 requires. Seed 2: a new head gave a verdict after 4.4 s, on a deaf node's word. The judge had required
4.5 s, and the contract names no least time. Seed 17: a head that was paused between two cuts of one driver added
them up, having heard nothing between them. The last three are now listed in `docs/guarantees.md`.

## Tests that were changed after they failed

The files that `acceptance/` began with are unchanged, byte for byte. 332efa8 had added a way to cap links to
`network.py`, which weakened nothing. It has moved to `spreading.py`.

| Commit | Change | Verdict |
|---|---|---|
| 6cd59a1 | `down` may leave `up.lock`; dataclasses are compared by their fields; another way to forge a version | As strict. The first allows that one name and no other. |
| cbd99ca | Ctrl-C is restored in a background job | As strict. |
| f4eeb3c, cf3cc35 | The soak's thread ends when it keeps nothing | As strict. The limits are the same, and a worker with a thread may not be retired. The first had a race, which the second mends. |
| 927b207 | A self-containing list was taken out | **Weaker.** Restored, and the system fixed. |
| 0bb2fa6 | Dask's reducer is set aside | As strict, but it hid a real bug, which now has a test of its own. |
| 22b45ed | Shipped code is not counted as spill files | As strict. |
| ffa3194 | A test of clean-up gives its drain 1 s | As strict. SIGTERM had come to mean a drain. |
| b9e1ae5, 92075b5 | More is asserted | Stricter. |
| 2103f05, 73feb06, ca9b923, 584a5c2, 91d680e, f0e5c0a, 6d408c5, a0ae5aa | Code was moved, measures changed, or interfaces followed | No limit changed. |

No limit in `tests/test_heads.py` or `tests/test_bounds.py` was changed.

### What the simulator excuses

| Excuse | Verdict |
|---|---|
| A kept value stays in memory while the disk is full | Allowed: it must not be lost. |
| An answer that was on its way | Allowed: the owner answered while it lived. |
| A `get` of several that has the dead owner's result already | Allowed at first, but it could wait for ever. The system is fixed, and the excuse is gone. |
| A driver with no head gives up | The design says so. |
| A worker that was too late to be listed (b606355) | The design says so, and the worker must still not see the gap. |
| What a driver made before its verdict may have lapsed | Allowed. But the check excused all that it ever made afterwards too, and is **narrowed**. |
| Third owners' handles inside a silent driver's loans | **Not allowed.** The system is fixed, and the excuse is gone. |
| A name loaded while its owner seems dead | **Not allowed**, and only half fixed. It is **narrowed** to an owner that the loader still has a verdict on, and to reads that can reach the handle. Without it, 9 seeds in 100,000 fail. The reader gets an error, and never a wrong value. |
| Workers that die as they start use up retries | **Not allowed.** The system is fixed ([known-bugs.md](known-bugs.md)), and the excuse is gone. |

## Runs

Each has 75 s of faults (seed 1 had 30) and 3,000 to 12,000 reads, on a machine that was shared with other work.
The attack grew between the rows, so a seed's faults differ from row to row.

| Seeds | Outcome |
|---|---|
| 1 to 4 | The open folder in all four, and the unlisted name in one. |
| 5 to 7 | The unlisted name in two, and the judge's error in one. |
| 2, 8 to 11 | After those fixes. The judge's error in one. |
| 2, 12 to 16 | With forks and the dashboard. No findings. |
| 17 to 22 | The judge's error in one. |
| 23 to 28 | On d83c7e7. No findings. |

The judge as it now stands still finds the unlisted names in the records of seeds 2, 5 and 6.

## The second audit

It was made after the last fixes, by somebody who had written none of the runtime, its tests or the first audit.
The promises above were checked again against the README, the guide, and the pages on guarantees, operating and
observing.

### Runs

| Commit | Seeds | Outcome |
|---|---|---|
| 11692f1 | 101 to 104 | No findings. |
| **f50052c**, the final code | 105 to 120 | **No findings** against any promise in the table, in 121,976 reads and 794 faults. |

Four ran side by side, with the judge narrowed as below. None was run twice, and no other seed was run.

### Tests that were changed after they failed

| Change | Verdict |
|---|---|
| fa7ecc2: the judge lets a driver give up while it waits for a head to admit it again | Allowed, but it also excused a driver that was paused only once the head was away, and so had had no verdict. **Narrowed.** |
| 8fa9c3d: the judge allows a verdict after 4 s | Allowed: the contract names no least time. But only a new head takes hearsay, and it excused a resumed one too. **Narrowed.** |
| 6ba81a7: the judge adds up silences with no head between them | Looser, and allowed. Nobody could tell them from one. |
| `--drain-timeout=1` in `test_cleanup.py` | As strict. Its task never ends, so the drain is cut short either way. |
| The simulator does not count on a draining node to run a task | Looser, and allowed: the task is pending, and so holds its inputs. |
| Its rule for drains became "nothing is rebuilt", unless a node ran a task twice | The rule is allowed, by promise 5. The excuse was **wrongly looser**: a needless rebuild on the same node excused itself. A rebuild is now judged as it begins. |
| It excuses `Corrupt` once a pack has rotted | Allowed, as a listed limit. But it excused any read, and stand-ins too. **Narrowed** to packs, and to descendants of that owner's recipes. |
| `finish_work` waits for every node to join | Stricter. A node that never joins fails the seed. |
| `test_laggards.py` makes a worker's first run quick | Looser, and allowed. Nothing is promised of slow nodes, and the gap is in [their journal](draining-and-slow-nodes.md). |
| 3be8b85: the times of faults in the cases for trees | Stricter. They now assert that a download was hit. |
| 0d635f0: Dask's node dies before its successor starts | Stricter. More is lost, and the assertions are the same. |
| dea9489: the fairness test's warm-up went from 15 s to 45 s | **Wrongly looser.** It is 15 s again, and the system is fixed for the fleets that it tests. A larger one missed, until [later](many-drivers.md). |
| 26504b0: a name is owed only to a hold that was there at the asking | Looser, and allowed: a name keeps nothing alive. |
| 26504b0: a silent node of unknown kind counts as a driver | Allowed. Tables may last the hour, but promise 3's check is the same. |
| 26504b0: a driver may be told that its own result is lost, if its name was loaded in doubt | Within the listed limit for a handle that has come home. **Wrongly looser** for one that the driver never let go, and now narrowed. |
| `tests/test_bounds.py` collects garbage before each case, since its gauge counted 22 MiB of an earlier test's stores | As strict about the cluster under test. |
| The others since 61381f0 | Code was moved, measures changed, or interfaces followed. |

### Packs, stand-ins, trees and drains

Reading them found no fault. But random seeds hardly reached two of them, so the workload was extended.

| | Before | After |
|---|---|---|
| Packs read back | none in 4,000 seeds | 17,870 in 200,000 |
| Parts forwarded while they arrived | 49 in 10,000 seeds | 5,831 in 12,000 |

Seeds 0 to 199,999 then passed, a few commits before f50052c. On the way, 8 of the first 40,000 had failed, all with
a task that never ran because an ancestor's pack had rotted. The oracle allowed that error to a reader, but not as
a reason never to run, and now does. That change is checked below. Nobody
has checked the second auditor's fix for fairness.

Of two bugs planted in packs, one is found in 2,000 seeds. The other packs a recipe that another task descends from,
and nothing found it, since it only wastes disk. The oracle now knows whose recipes are in each pack, and finds it.

One blemish is not fixed. A drain that waits only for a worker's pending task, whose handle has been dropped, counts
no tasks, copies or results as remaining.

## A third reading of the oracle

It was made by somebody who had written none of it. Every excuse was read against the contract.

| Excuse | Verdict |
|---|---|
| 6332137: a damaged pack | The error is allowed, as a listed limit. But one damaged pack excused every descendant of any recipe on that node, even if it was never read. **Narrowed** to the tasks that descend from a recipe in a pack that was found damaged. |
| 4617c16: a handle that has come home | **Not allowed**: a driver's own handles read right. It went with the fix for names. |
| 13f06e3: a name is refused while its owner seems dead | Allowed, but not to that driver's own job. **Narrowed.** |
| A damaged copy anywhere excused `Corrupt` | **Narrowed** to a copy on the owner's node, once it is found damaged. Any other must be replaced. |
| A full disk anywhere excused every task that never ran, and `StoreFull` on any node | It switched promise 5's check off for the whole run. **Narrowed** to the node, or the attempt, that had no room. |
| A kill for memory counted against a task that had just ended | **Removed.** It would have hidden the return of a bug that had been fixed. |
| A rebuild could use up `max_retries` | The contract says that it never does. **Narrowed** to nine tries, which is now a listed limit. |
| A task that had raised could be called nondeterministic, and its dependents need not run though it was retried | **Removed.** |
| A task could be cancelled if any task on its worker had been, or had lost its owner | **Not allowed**, and it hid a real fault: a stray thread's calls. Now only a cancelled task's own descendants. |
| What a driver made before its verdict may have lapsed | Allowed for borrowers, who may be told that it is dead. It had [hidden a breach](simulator.md) that showed only when the handle came home. |
| A worker's read waits for a head | Short of promise 4 as it is worded, by design: a worker that guessed might turn the error into a result. It is listed. |
| Promise 3 is judged only after 30 s with no work and no cut | Weaker than the promise. A leak that lasts is found, and a delay under load is left to the runs on real processes. |

Apart from the stray thread and the handle that came home, no narrowing made the core fail.

That reader then made the oracle **looser** twice, each time after a seed had failed: f6c1ef8, on silences that add up, and
be12210, on a worker that is given a long-dead owner's value. [The simulator's journal](simulator.md) gives the reasons.
