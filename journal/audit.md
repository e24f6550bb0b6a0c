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

## The third audit

It was made by somebody who had written none of the runtime, and aimed at the 90 commits since f7d1193. The promises
above were listed again from the contract, the README and the pages on guarantees, the protocol, the API, operating and
observing. The judge now catches 28 forgeries, and these attacks are new.

| Promise | Attack |
|---|---|
| The limits hold through a takeover | `--standbys` runs three heads on an etcd. The leader is killed, paused, unplugged, deafened or muted, which gives no read more time. |
| Load, or a stranger, makes no verdict late or false | Drivers submit 30,000 empty tasks at once. A stranger begins handshakes with the head as fast as it can. Neither excuses anything. |
| A slow node costs only time | Its workers run for a twentieth of the time, or its link is capped at 2 MB/s. Neither excuses anything. |
| Workers that die as they start use up no retry | A node's fork server is killed, and for a while every new worker exits. |
| Nothing outlives a node | The node alone gets SIGKILL or Ctrl-C, and its descendants must be gone in 5 s. |
| A recursive cancel takes the children, and only them | A thread's child holds a value for ever, so a miss leaves a store full, as a trial with `recursive=False` showed. Stray threads call meanwhile. |
| Views outlast `shutdown` | Short-lived drivers shut down twice while their threads read, with more viewed than their stores hold. |
| What tasks print is shown | Tasks print 90 MB while drivers are silenced. At the end a line from every node must reach every driver. |

Still not attacked: faults of etcd itself, and the rest of the first audit's list.

The judge gives a worker's read more time whenever any node is in trouble. So promises 3 and 4 were also timed alone,
once each, with the owner's machine paused under one kind of load. The times are in seconds.

| Load | `OwnerLostError`, in a driver and a worker | Reclaimed | A driver with no head |
|---|---|---|---|
| Two threads of 200,000 empty tasks | 5.5 | 15.8 | 8.1 |
| Eight workers that submit 50,000 each | 5.4 | 16.1 | |
| 6,000 values of 128 KiB being fetched | | | 8.1 |
| Eight strangers at the head | 5.4 to 5.8 | 15.9 to 16.8 | |
| 32 readers of the dashboard | 5.5 | 15.9 | |
| Twelve tasks that do nothing but print | 5.4 to 5.5 | 16.1 to 16.2 | **33.9**, and 8.1 once fixed |

A driver of its own cluster was also ended by Ctrl-C, SIGQUIT, a hang-up and SIGKILL, stopped or not, and a cluster by
`tenure down`. Nothing was left. Its ports, and that of `dashboard --serve`, let no stranger in.

### Findings

| Found by | What happened | Outcome |
|---|---|---|
| The timing above | A driver that was behind counted no silence at all, and a flood of output keeps it behind for ever. That broke promise 4. | **Fixed.** Only a pause stops that clock. Never waiting would fail a live owner whose answer is behind its own output, so the driver first reads on through that owner's messages. |
| Reading | When every node had failed to start a worker, tasks went to whichever had room. They used up their tries on one that was broken for good, beside one that had recovered. | **Fixed.** They wait for the one that failed longest ago. |
| Reading, and a node five times slower | The guarantees said that a node must be ten times slower for its work to run twice. Three times is enough, over four tasks. | The page is corrected. |
| Killing a fork server | Its workers die, but the processes that their tasks started live on. | Not fixed then. [Now it is](known-bugs.md). |
| Reading | A broken node that is the only one alive fails its tasks, though a sound one is restarting. A head that stays half a second behind gives no verdict, though no load here made it so. | **Not fixed**, and listed. The first is [now fixed](known-bugs.md). |

### Two failures under extreme load

- **`test_spreading.py`, with a pause: 9.36 copies sent.** Stopping the source, or one more machine, for 1.5 s gives 6.7
  and 6.1, against 3.1 with neither and 3.2 to 3.4 for 0.8 s. Readers that leave a source go to the finished copy, and no
  new tree is made. That costs only time. It is **not fixed**, and is listed. That starvation did the same is inferred.
- **`test_draining_under_load_runs_nothing_twice`: 14 or 28 steps ran twice.** That is the rest of one or two chains,
  which is what abandoning a node's lanes runs again. Holding the gate for 1.5 or 4 s does not cause it. A node that is
  starved into suspicion, or into being three times slower, still would. That is a listed limit. It was not reproduced.

### Tests that were changed

| Change | Verdict |
|---|---|
| f6c1ef8: a verdict is judged over the time in which a head listened | Looser, and allowed. It is the listed limit that silences add up, and a case pins both sides. |
| be12210: a handle inside a long-dead owner's input | The excuse is allowed. But it was **wrongly looser**, as it then covered every worker's hold on that handle. Narrowed to that worker, and those that run its tasks. |
| c84f7b1: `WorkerStartError` | Stricter on the whole: failed starts had excused any crash. It does not ask that every node had failed, and so could not see the second finding. |
| 03b0d1c: a calm seed may hedge | Looser, and allowed. It excuses that node's later rebuilds too, but in about one seed in 80,000, and touches no promise. |
| 0461fb3: an open download puts off the check of promise 3 | Looser, and allowed. One that never ends is still caught as a leftover. |
| 206040f: the simulator's driver waits by the real rule | Stricter. It waits less. |
| e7af8ae: the election's limits | All are tighter. But the second takeover no longer had the first head back. Both ways are now run. |
| 41e1b73, b63414b: the tests of etcd | As strict, and stricter. |
| ed10bb9: shares | Stricter. The bounds and the warm-up are the same, with more fleets and a bound on idleness. |
| b6f83e2: the model ignores footprints | As strict. Every task there needs a named resource, so no footprint is consulted. |
| 5d97cf5: a warning is filtered | As strict. It is Python's, about the test's own fork. |
| 966c9b2: skips without root | As strict. Only a refused socket filter skips, it says so, and never in CI. |

Spares were taken out again before this audit, so they can have hidden no rebuild.

### Runs

| Commit | Seeds | Outcome |
|---|---|---|
| From 384d552 on, as the fixes were made | 301 to 318 | No findings in the system, in 108,874 reads and 991 faults. Four runs failed by the audit's own fault. |
| **b5c02d1**, the final code | 321 to 338 | **No findings**, in 105,854 reads, 1,095 faults and 22,794 tries at a door. |

Of the last 18, the even seeds up to 336 had standbys. Seeds 304, 313 and 338 had only slow nodes, strangers and one
killed driver, and no random value was reported as differing there. Up to six ran side by side, and none was run twice.

The audit was changed after those four. Seed 304: a short-lived driver's thread called after `shutdown`, which begins a
new session, as the contract says. Seeds 309 and 311 were judged sound, but their logs filled the machine's disk. Seed
316: a task let a full store's error through while that disk was full, and the judge did not know it under `TaskError`.

## The repeat after the last two fixes

It was made on 03ea180 by somebody who had written none of the code. Seeds 351 to 362 ran once each, four side by side on
20 cores of a busy machine, and the even ones had standbys: 66,549 reads, 729 faults and 15,548 tries at a door.

**Eleven had no findings. Seed 357 failed**, with two reads that got `OwnerLostError` "without a cause". The head
restarted on an empty folder. A node on a capped link had not reached it 0.6 s later, when it was deafened for 5 s. The
verdict came 4.0 s after the head's start, and 6.4 s after the last head's death. That is the listed limit for a new head.
The judge counts only from the deafening, 3.4 s, and wants 3.9. That head had no heartbeat from the node, so 6aaff3d played
no part. No value was wrong, and the seed was not run again. The judge now counts a capped node's silence from the start of a
head that began under 1 s before it (f1dae52), and finds nothing in that record. Somebody else checked the story against the
logs, and found the change looser but allowed: a capped node that did reach the head also gains up to 1 s. Three forgeries pin it.

| Change | Verdict |
|---|---|
| 4575c2d: late unpacking | Stricter about who is excused, but **wrongly looser** about when. It dropped the time, so it also excuses a hold that the worker had before the late input came. Mended in 76a5ab2, which somebody else found stricter. |
| abf350c: a second takeover | Stricter. Both ways are run, under the same limits. |
| 1995484: a visitor's second `shutdown` | As strict about views. The contract lets a late call begin a new session. |
| 1d02e03: floods of `x` | As strict. With 7d591ca undone, the test failed in both of two runs. |
| b5c02d1: a full store under `TaskError` | Looser, and allowed. It still needs a full disk, and a forgery pins that. It unwraps `WorkerStartError` too, which still needs its own cause. |
| 03ea180: a forgotten node is taken for a driver | Looser, and allowed. Tables may last the hour in 804 of 4,000 seeds, up from 758. Promise 3's check is the same. |

Reading 7d591ca and 86fd5de found no mistake. These were found by reading the other two, and none was reproduced.

- **6aaff3d gives no false verdict while a node's clock runs**, since no heartbeat is credited as older than it is. A node
  whose clock stopped needs as long again to catch up, and a second silence in that time adds to what is left.
- **A verdict can still be late.** Each heartbeat that was held up gains 0.5 s. That is 1.5 s as a rule, and up to 3 s if the
  head's news keeps the node from dialling again. A `Hello` that is held up after its handshake counts as fresh.
- **568d8e1 tries broken nodes in turn**, so four that are broken for good can use up a task's tries before one that has
  recovered gets its turn.

## Tests that were changed since fa29b21

They were read by somebody who had written none of them. No limit was raised, and no existing case of the simulator was
edited. Its new faults are drawn last, so each seed keeps the faults that it had, and about a third gain more.

| Change | Verdict |
|---|---|
| 22f31af: a worker may give up with no head | The deadline is stricter: it used to start when a head was back. A worker may now be wrongly told, which is looser and allowed, since an exception that follows no longer excuses anything. The excuse for an unknown address was **too wide**, as it ran from before the owner had joined. Narrowed in 8a5dd92. |
| 326f2a0, d07b7c0: arrears | Allowances for a new fault, each a listed limit. The one for late word of a worker's death was **too wide**, as it also covered the death of its node, which the head tells. Narrowed in 8a5dd92. A wrong guess is excused from 3 s of arrears, and can really come from 4. The limits did not say so, and now do. |
| f3f2d33, e3bbeaa: a slow driver, and a missed welcome | Each was made after seeds failed. Both are looser than 22f31af and allowed: they are listed limits, and the deadline is never later than it was at fa29b21. |
| a893330, 315e150: deaths for memory | Stricter. 315e150 bent the simulator to fit the core, and 5600384 took that back and mended the core. |
| 0c45cb5, f2b704c, 05aa91f | Stricter. Each removes an excuse or a longer limit. The judge still tells `WorkerStartError` from its new base class. |
| 4b7be22: one clock for the tests of heads | As strict. The steps and the 60 s are the same. |
| 9c77637: a run ends only once requests are heard | As strict. The limits on a stall still apply. |
| b697d17: the stuttering node | Its timing was changed after it failed, to what it was meant to be, and is milder. It hides nothing: the weakness was mended (108d4e1), and the test **as it was** passed 4 runs of 4, with 19 tasks there and 5 extra at most, against 48 and 24. |
| 29fe111, 4e59cb9, 3b87769: a half-written note, an empty file, several victims | As strict. |
| 8a768e3: the audit's new faults | Stricter about workers' deadlines. Its one new excuse is for a new fault, and never for a task's outcome. |
| 0846661: a worker outlives its driver | Looser, and allowed. That owner is alive and answers rightly, it is a listed limit, and the clock starts when a head is back. It takes two findings from seed 515's record. |
| be3222b: a verdict from a head that was paused | Looser, and allowed. The silence must still be long enough for a verdict before the pause began. It takes eight findings from seed 528's record. One forgery of promise 3 moved, and is 1 s past its limit as before. |
| Five planted bugs that were reworded or moved | Each is still caught. |

The narrowed excuses had hidden nothing: 60,000 seeds pass, and so do 40,000 in which most have an outage and arrears. In
40,000 seeds, every wrong guess that needed arrears for its excuse had over 7 s of them.

Reading the code found one fault, which the seeds could not see because the oracle does not count workers: see the end of
[giving-up.md](giving-up.md).

## The fourth audit

It was made by somebody who had written none of the runtime, and aimed at what is new since fa29b21. The promises were
listed again from the contract and from what has changed in `docs/`. The judge now catches 40 forgeries.

| Promise | Attack |
|---|---|
| With no head, reads fail within 10 s in workers too | An *eclipse*: every head is killed for 17 s, one driver dies, and another is cut off for 14. A worker's read now gets more time only if its own node is in trouble, or there is no head and it is out of touch with its driver. |
| What a worker makes of a wrong guess does not count | Tasks read all the time, and return `OwnerLostError` as their value. An eclipse never excuses a task's outcome. With the workers' doubts taken out of the core, the first form of this attack missed that in two runs. The present one caught it in its one run. |
| Hubs and trees cost only time | Four nodes are too few for a hub. `--crowd` adds 24, of which eight at a time are killed or paused, while 64 tasks read one value. A build that counted them saw 373 fetches by hubs in one run. |
| An election within etcd costs only time | etcd has three members, and its leader is killed or paused. That excuses nothing. |
| The secret stays with the node and its workers | Another user tries the nameless file, and the variables and command line of every process. Root finds the secret there, and that user does not. |

Sleeping nodes, the wait before `WorkerStartError` and a returning driver's loans meet the faults that were there already.
But the judge allows any borrower `OwnerLostError` once a driver has looked dead, so only the simulator shows that such loans
read again. Not attacked: a restart of over 5 minutes, the loss of etcd's quorum, and the rest of the first audit's list.

| Commit | Seeds | Outcome |
|---|---|---|
| ab9a2c1, then 0846661 | 501 to 531 | Three runs failed, in 382,446 reads and 2,916 faults. The attack grew until seed 509. |
| **5ffe0d1**, the final code | 551 to 565 | **No findings**, in 195,949 reads, 1,360 faults (18 of them eclipses) and 42,615 tries at a door. |

Of the last 15, the even seeds had standbys, and 553, 554, 557, 558, 561, 562 and 565 had the crowd. Four ran side by
side, and none was run twice.

| Seed | What happened | Outcome |
|---|---|---|
| 521 | A result of 2 KiB failed with `ObjectStoreFullError` 0.8 s after its node's disk had room again. A full disk is left alone for 1 s, and a small output spent all its tries in 30 ms. | **Fixed** in 5ffe0d1. The seed then passed once, which shows little, as the window is under a second. A case in the simulator pins it. |
| 515 | With no head, a worker outlived its driver, and its value was read, rightly, 13 and 15 s after the driver's death. | The judge was wrong, and is looser (0846661). |
| 528 | A node was deaf for 18 s. The head was paused 5.9 s into that, and gave its verdict on waking, 12 s after the node could hear again. | The judge was wrong, and is looser (be3222b). |

Those two were judged again from their records, and not run again. Somebody else checked both changes, above.

## The fifth audit

Two more fixes followed (0ad80c9, eaa7c02), so somebody who had written none of the code ran the same attack and the same
judge on **6cc85fb**. Seeds 571 to 582 had **no findings**, in 156,863 reads, 1,064 faults (12 of them eclipses) and 28,158
tries at a door. 572, 575, 578 and 581 had standbys, and 573, 576, 579 and 582 the crowd. Three ran side by side, and none
was run twice.

Reading the changes found what those runs did not.

| Change | Verdict |
|---|---|
| 0ad80c9: no rebuild of what nothing holds | **It let a read hang for good.** It left the waiter to the sweep, but a rebuild can hold the result again first. Then the question is neither answered nor refused, and that node's next read shares it. A script in the simulator stuck in 6 timings of 400, and in none without the change. Refusing the waiter at once cures it. |
| eaa7c02: turns for redials | No wrong answer follows from it. By reading alone: a redial to a live peer waits behind those to silent ones, 3 to 5 s for each 32, and a relay that is dialling 128 silent peers refuses tunnels to live ones too. The relay's bound has no test, and 28 nodes are too few to reach the bound on redials. |
| 6cc85fb: an owner that is named, but not yet admitted | Looser, and allowed. In seed 52208503 the owner's welcome was lost with the head, so it said nothing for 26 s. Only that span is excused, and only if the reader lacked a head. A core that gives up after 2 s fails 10 of the first 4,000 or so seeds, with the change and without. The read failed 30 ms after the owner was heard again, and with a new head in touch: a late answer proves no life, and a new head does not yet vouch. |
| 8a5dd92, 0c45cb5 | Only stricter. Each shortens an excuse or removes one. |

## The sixth audit

**6dfd28f** is the cure that the row for 0ad80c9 names. Somebody who had written none of the code ran the same attack and the
same judge on it. Seeds 591 to 602 had **one finding**, in 141,020 reads, 1,138 faults (13 of them eclipses) and 28,093 tries at a
door. 592, 595, 598 and 601 had standbys, and 593, 596, 599 and 602 the crowd. Three ran side by side, and none was run twice.

| What | Verdict |
|---|---|
| Seed 594: a worker got `OwnerLostError` for a live driver, on which there was no verdict. | **Fixed since** ([verdicts.md](verdicts.md)). The head had been paused for 5.8 s, and did not vouch until 6 s after it wakes. The read gave up 5 s into those, with the head in touch. The owner had been cut off from the worker's node for 7 s, until 3 s before, while that node was throttled and two possible relays restarted. That it went unproven for 8 s is inferred: the logs do not show pings. The task's handle had already been read, rightly, so the error counted for nothing. The core means to do this, and the guarantees now say so, but the judge does not allow it and was left as it is. The cure would be for a head to say whom it has heard from since it woke. 6dfd28f has no part in it. |
| 6dfd28f: can the early `Freed` reach a read that holds the result? | No, by reading. A borrower believes only a refusal to list it, and otherwise asks again. The owner's own process gets the refusal in the same turn, before it can come by a new handle. The commit's case fails without it. |

## Tests that were changed since 4e586d4

They were read at 6e2edd5 by somebody who had written none of them. The files that `acceptance/` began with are unchanged,
byte for byte. Of the tests of reported defects, all but the three that wait for sick machines are in `tests/`. Two are
stricter (joblib's initializer, and a function with a large global), and the rest differ only in their comments.

| Test | Verdict |
|---|---|
| Digests: the "dict" case | The old one was wrong, as a dict's order is now part of its value. Another test pins the refusal. |
| The cache fetches once | As strict. Only the name that it calls has changed. |
| A task that overwrites a sent file | The behaviour changed on purpose. Stricter: code is refused, a subprocess's write is still named, and other jobs see no change. |
| The stack of an abort | **Lost its local case**, which passes. Both are now run. |
| A fork server's output is a pipe | As strict. The node's own three streams are checked as before. |
| Overload: a throttled network | **Lost its hundredfold case**, which passes. Restored. The bounds on dials are tighter. |
| The most urgent queue comes first | **Removed, though the rule stands.** With rank ignored between queues, the core's tests and the scripted cases passed. Restored. |
| A job's debts | Rightly removed with its mechanism. The tests of shares are unchanged. |
| Fleet: the head's messages | **Looser than it needed to be.** The old 4.1 a second again bounds all but those about allocation, which have their own bound. They measure 4.00, and 0.29 or 2.16. |
| A long-dead owner's value, and a task that is not sent | Stricter. The old script now must cost no worker, and the kill is still pinned behind a cut. |
| Two silences add up | As strict. Peers now vouch for the node, so the old script no longer earns a verdict. |
| Hubs | The old setup was wrong: at 4e586d4 both cases fail within 100 timings. The bounds are the same, less one download. |
| A leak that outruns the readings | The old one was wrong: it too fails at 4e586d4 within 100 timings. Twelve timings must still name the cause. |
| Trees: a failed node, and forwarded damage | As strict. Twelve timings must still meet the fault, and those that miss it are checked too. The old forms pass 100 timings at 4e586d4. The first fault now sometimes misses, and we did not find out why. |
| Model: "suspect" | As strict. It must still see two attempts. |
| Model: `last_heard` is ignored | Sound. It is read only when four peers are late. |
| Model: `claims` is ignored | **Unsound.** The name also matched a loan's claims, which are part of the protocol, and hid 2 to 3% of the states in two runs of four. Now only the scheduler's are ignored. Twelve of the 25 long runs were repeated and pass. The others were not run to their end. |
| Planted bugs that were reworded, moved or split | Nine that concern silence, arrears, dead owners and spilled copies were planted again, and each is caught. The one about a quiet owner needs a new case, and the old case stays. |
| Planted bug: a recalled task's wait is forgotten | Removed with its code. Its case stays. |

| Oracle | Verdict |
|---|---|
| An inherited table counts as a living owner | Stricter. Whether it is inherited is the core's word, which the cases in `inherited.rs` pin. |
| Calls that reach a node after its decision to kill | Allowed. It covers only that worker, and is a listed limit. |
| An ancestor's exception counts as referenced | **Too wide.** It also counted for a result whose value had been seen. And any `OwnerLostError` for another's exception passed. Both are narrowed. |
| A head in a minority counts as none | **Too wide.** Its cause was checked only as it began. A head that stayed in a minority for 5 minutes after the cut passed 1,200 seeds and every case. The cause is now checked throughout, and seed 14 finds that bug. |
| `JobAwaitsQuorum` | It excuses any stall, and its line now says so. |
| `ReclaimAwaitsDisk` | **Wider than its line**: it covered any value on a node with a full disk. It now needs a recipe or a dead node. The part about a failing disk still does not ask for a rebuild. |
| `InputsOwnerDiedUnheard` | Stricter for a death, as the news must have been held up. That is not asked after a verdict, and the line now says so. It rightly covers a worker's own handle. No seed of 15,000 needed it. |
| `NodeNotAllocated` | The line left out a head that has just come back. The 16 s are not checked, so only scripted cases show that a job grows with no head. |
| `TaskAwaitsInput` | The line left out the owner's copies of borrowed inputs, of which any counts. |
| `LoansOfSilentDriver` | Stricter, as it names a node, though it covers any leftover there. The line left out nodes of unknown kind. |
| `TaskAwaitsNode`, `TaskAwaitsVerdict`, `TaskTriesDeadNodes`, `NodeHasLessThanOneCpu` | True to their lines. The first is needed in 11% of seeds. |
| `ForcedCancel`, `OrphanedTask` | True to their lines, and stricter. Any fault used to excuse every kill. |

The narrowed rules had hidden no bug in seeds 0 to 14,999. But **five of those seeds fail at 6e2edd5**, with the narrowing and without:
in 1251, 2626, 7236, 11705 and 13227 a ready task waits beside an idle node.

## Checks that were loosened since 6e2edd5

They were read at 7aff9bc by somebody who had written none of them.

| Check | Verdict |
|---|---|
| `FilesChanged` | Allowed. The simulator had no such fault before, and it covers only the worker that reported the change. |
| `TaskAwaitsLargerStore` | The old check was wrong: such a task is pending, and holds its handles. But any node with a large store counted, even a driver's or one that the task did not fit. **Narrowed.** It still suspends the whole check at rest, though not each result's own clock. |
| `TaskAwaitsVerdict`: the job's driver | It covered every task of the job, though only one that has run can be shelved. **Narrowed** to those. |
| `TaskTriesDeadNodes`: a head out of touch | The old check was wrong, as no verdict reaches that submitter. But two dead runners at any time in the past excused any later wait. **Narrowed** to a task that was sent within 5 s. |
| `TaskAwaitsNode`: the idle node knows no source | It covered a node that was never tried. **Narrowed** to one that has been sent the task. |
| A stopped worker's later calls are unheard | Allowed. It is a listed limit, and covers only that worker, from the decision to stop it. |
| `NoLeftovers` needs two passes | Allowed. A leak is there at both, and the run still ends only when every node is tidy at once. |
| A head may withhold verdicts in an overload | **Too wide.** Any pause or outage of the head counted as every member being late, and the head need not have found an overload. Both are narrowed. |
| `JobAwaitsQuorum` | **Narrowed** for stalled work: some process must be waiting on a dead node that has had no verdict, and the allowance ends 16 s after the minority, not 120. It still covers any leftover. |
| `NodeNotAllocated` | **Narrowed**: a submitter with no head must have tried some node outside its allocation within 21 s. That each idle node is tried so soon is not true (seed 7236), and is not promised. |

With the old forms of all but the first and the last three restored, 4 of 25,000 seeds failed. In each a task never ran, which only
the rule about a stopped worker's calls concerns. So the other verdicts rest on reading alone.

That reader also loosened two checks, which nobody else has read: `TaskAwaitsCalm` is new, and a node counts as allocated only in
the task's own pool ([outliers.md](outliers.md)).

### The rule for overloads

| Question | Answer, by reading |
|---|---|
| Promise 4 | It holds as with no head. Reads give up on a clock that the 20 s of suspicion do not touch, and the head does not vouch for a silent member. |
| Promise 3 | An overload that began just before a verdict could put it off to 18 s, too soon for parking, and then came the slack. **Fixed**: a late verdict parks. |
| Can it last for ever? | Overloads a few seconds apart each restarted both the members' clocks and the 5 minutes, so no verdict ever came. **Fixed.** A minority that comes and goes can still do that. |
| Does it weaken the rule for cuts? | The two shared their 5 minutes, so a cut after a long overload brought verdicts on the majority at once. **Fixed.** |
| Can one hiccup start it? | One pause of a node made all its answers late. **Fixed** for nodes. The head still reacts to one, which errs towards no verdict. |
| Can one member hold the fleet in it? | No, since the head counts machines, unless it lies about its address. A node counts peers, so one slow machine with four of them can hold that node in it. That is now listed. |

## Checks that changed with sick machines

They were read by somebody who had written none of them. The files that `acceptance/` began with are unchanged, byte for byte.
The three tests of known defects (a task that kills its node, a driver behind a firewall, a neighbour that takes memory) are in
`tests/` with the same bodies, and pass.

### Tests

| Test | Verdict |
|---|---|
| A driver that is cut off (`cut_off.py`) | The old one was wrong: it required finished work to be rebuilt. Stricter: none may be, the stores must empty in 30 s and not 60, and there are more kinds of cut. |
| Seven cases gave their driver a CPU, to keep its verdict at 6 s | **No longer covered a usual driver**, which has none. Each now also runs with one, 13 s later, and passes. |
| Two cases in `found.rs` pause a node as well as the driver | The old ones were wrong, as an 8 s pause no longer loses a driver's results. The planted bug for the first is still caught. The second has none, so it rests on reading. |
| Three cases of laggards, and one long task among short ones | The old ones were wrong: such a task now gets a backup. They still must run once with `backup=False`, and backups are bounded too. |
| The tests of `paces.rs` | **Two of three were removed, though their rules stand**: one long attempt does not make a node slow, and a slow node recovers. Restored. |
| A poison task that a task submits | Stricter. The parent must now survive. |
| Two pinned timings of a poison task became tests of `strikes.rs` | Narrower, but they no longer depend on a seed. |
| The model's head speaks after a broken link | As strict. Without it a driver would suspect nobody. |
| A node that starts after the faults has an unlimited disk | As strict. The limit always ended with the faults, and only poison tasks restart a node later. |
| The random workload draws one more option | Any seed that varies its tasks' options now gives another plan, the pinned ones too. The six that were pinned before pass with the old generator. No random task has both `verify=False` and backups. |
| Planted bug: a retry goes back to its node | **Missed**, since it named a case that does not catch it. It now names one that does. Every other new or changed one is caught. |

### The oracle

| Check | Verdict |
|---|---|
| `LostRace` | **Too wide**: any retry or rebuild could be killed. Two attempts must now have overlapped, as far as the owner could tell. Which was ahead is not checked. |
| `TimeLimit` | It covered a rebuild, which has no limit. **Narrowed**, except on the owner's own node. That a limit is enforced in time is checked only by scripted cases. |
| `NodeIsolatesTask`, `TaskAwaitsIsolation` | They took the core's word. **Narrowed** to a node that has a task under which two nodes have failed. Isolating every task at its first strike failed 6 seeds of 1,000, and now fails 65. |
| `TaskHeldBack` | Any three attempts and one pause of the driver excused 71 s. **Narrowed**: an isolated attempt must have been struck. This **hid a bug**, below. |
| `NodeFailedTasks` | It excused leaving the only node that fits, and one failed start excused 65 s or more. **Narrowed** in both ways. The count of failures is still for the whole run, and a retry may avoid a node for 300 s. |
| `TaskAwaitsRefund` | **Narrowed** to 60 s from the task's own last failure, and not from any task's. |
| `NodeOfAnotherPlatform` | It excused waiting for ever for a kind that had gone. **Narrowed** to when a better node is left. |
| `PlatformGone` | True to its line, but a node that returns after a verdict still counts as lost. Only a scripted case covers that. |
| `NodeCrashedError` for a task's ancestor | **Narrowed** to one that was on the node that its descendant brought down. With that, `RebuildKeepsFailing` and `InputFailed` are allowed. |
| A driver that is reported as silent counts as having looked dead | Allowed for errors. But the report frees nothing, and it also excused freed results and closed tables. **Narrowed.** |
| The report of a silent driver | It was checked only as it began. A head that never withdrew it failed 1 seed of 1,000, and now fails 59. |
| `OwnDriverInGracePeriod` | **Short of promise 4 as it is worded**, by design, and listed. It ran from the read, and covered a driver that was plainly gone. **Narrowed** in both ways. |
| `DriverIsolated` | **Short of promise 4 as it is worded**: 19 s, where it was 10. It is listed. It had no bound while the cut lasted, and is **narrowed** to 29 s. |
| `ResultsOfSilentDriver`, `RebuildAfterEviction` | Allowed. The check of rebuilds is stricter than it was, since a driver's pause no longer excuses one. A cut still does, so only scripted cases and real processes check that. |
| `TaskAwaitsCalm` | Allowed, but a full disk counted as a cause of overload. **Narrowed.** |
| A node is allocated only in the task's own pool, or was outside it within 5 s | Allowed. It matters only with no head, or with less than one CPU free. |
| `WorkerFrozen`, `NodeRunsAncestor` | New, and true to their lines. |
| `JobAwaitsQuorum`, `TaskAwaitsVerdict`, `TaskAwaitsNode` | Each is a little wider: for a grace period, a forgotten verdict, a dead driver's task, a task that has just been moved and an unknown source. Allowed. |
| `ReclaimAwaitsDisk` | Stricter. The part about a failing disk went with a fix. |

That reader also loosened three things, which nobody else has read. A race counts until the owner has heard that the other attempt ended.
The 30 s of `NodeFailedToStartWorkers` run from when the submitter hears. And four paused nodes are again a cause for `TaskAwaitsCalm`.

### What the narrowing found

In seed 5550 a retry was recalled and sent back to one busy node ten times a second, beside an idle node. It was supervised, and its
runner reported it as blocked at the first tick after it asked for leave. So its submitter never saw a backlog last a second, and borrowed
nothing. A runner now waits 250 ms for the answer. Of 1,500 timings of that plan, 38 failed before and none after. Other changes have since
altered that run, so a scripted case pins the rule.

These were seen, cost only time, and are not fixed.

- A backup can be queued behind its own straggler, on the same worker, which is then killed as the backup starts.
- A backup that is running is stopped when its straggler crashes, and the task starts again.
- A node can be excluded for workers that failed to start 35 s before, though it has run the job's tasks since.

These seeds are open, besides those in [outliers.md](outliers.md). Of those from 310,000,000, only the last passes without the narrowing.

| Seeds | What happens |
|---|---|
| 12171, 310007773 | A driver's read of a dead worker's handle takes over 13 s. In the first the driver had heard nobody until a head came back. `DriverIsolated` seems to miss that a node which has just been introduced could not have been heard before. |
| 310010410 | A value is in memory 30.5 s after its last reference. |
| 12053 | The head withholds verdicts, though it misses only one node. |
| 14562, 310000339, 310004279, 310006814, 310008937, 310023058, 310021979 | A task waits beside an idle node. In four of them it is a task's child, and the idle node is its parent's. |

## The seventh audit: many jobs and sick machines

It was made by somebody who had written none of the runtime. **`python acceptance/audit_all.py` repeats it** on new seeds, as
root: two runs of `chaos.py`, three of `audit.py`, and one of each theme of `audit_jobs.py`. That took 7 min 22 s and 7 min 44 s
on ten cores of a shared machine.

`audit_jobs.py` has four jobs keep eight nodes of two CPUs full, on default settings. One node shares the head's machine. Every
attempt, answer and fault is recorded, and `tenure status` twice a second. The loss of a node excuses much, so each run has one
theme, and three themes lose no node. Each run first shows that the judge catches 38 forgeries, at least one for each check.

| Promise, and where it is made | Theme | Check |
|---|---|---|
| The five promises (README) | `audit.py`, `chaos.py` | As above. Every theme also checks each value, and that the stores empty in 30 s. |
| A driver that is silent for 15 s loses no work and no handle (guarantees) | `stalls` | Three drivers are paused, unplugged, deafened or muted for 3 to 30 s. No task that has returned begins again, no worker's handle is lost, and there is no verdict. |
| After longer, its finished results are not computed again (guarantees) | `stalls` | The same, for results that it had seen finish. Its own handles read right. |
| A cut at the head brings no verdict on the majority, and costs it no result (guarantees) | `cut` | Cuts of 7 to 40 s. Every verdict needs a fault of that member, and every repeated run a fault of a node that ran its graph. |
| `tenure status` answers whenever the head can be reached (a target, and in no document) | all | Within 2 s. |
| A new job gets its share, and jobs go on with no head (sharing) | all | A fifth job has 0.8 of a fair share from its second to its sixth second. No job finishes nothing for 10 s. |
| A sick node fails no task that may be retried (operating) | `sickness` | SIGILL or a stale mount, with three retries. No error is allowed. |
| It is excluded, shown and warned of. A bug excludes nobody (operating) | `sickness` | Within 10 s of a job's eighth failure there. Tasks that always time out run throughout. |
| A poison task fails with `NodeCrashedError` after four nodes of a calm cluster (operating) | `poison` | It kills or freezes its node, as a task or a task's child. The error names it. |
| An innocent task never does (operating) | `poison`, `churn` | Tasks of 10 ms to 8 s, while a node is lost every few seconds. |
| A frozen or stalled task is run again, and its worker's handles stay valid (guide) | `sickness` | Within 15 s or 30 s. Workers are also stopped from outside at any moment. |
| `timeout=` ends a task (guide) | all | Within 1 s of the limit and not before it: asleep, stopped or in native code. |
| A task waits for the node with its large inputs, but not for a failed one (guide) | `blocks` | One or two blocks of 8 to 24 MiB, with idle CPUs. Each task returns within 30 s. |
| All of those at once | `everything` | The same checks. |

**Not attacked:** silences of over 30 s and cuts of over 40, standby heads under these checks, weights and other resources than CPU,
that an excluded node is tried again, the budget for backups, `backup=False`, unlike platforms, firewalls, kills for memory, and
anything that needs more than 28 nodes.

### Runs

| Commit | Runs | Failed |
|---|---|---|
| 6b1139c | `chaos.py` 701, 702, 710, 712 | None. |
| | `audit.py` 594, 701 to 703, 711, 713, 714 | 594, 701, 702, 713, 714. |
| | `audit_jobs.py` 1 to 5, 715 to 721, 731 to 738. The attack grew after seed 5. | 715, 721, and by the judge's own errors 5 and 716. |
| f4617fd | `audit_all.py --seed 740` | 741, 745, 746. |
| | 594, 701, 702, 713, 714 and 721 again, once each | 702, 714. |

No run gave a wrong value. The newcomer had 0.93 of its fair share or more. Seed 594's first failure did not recur, but a seed
fixes only the choice of faults, and not their timing.

### Findings

| Seeds | What happened | Outcome |
|---|---|---|
| 701, 713 | A healthy driver was declared dead for breaking the protocol. It had sent a module to a worker that the runtime had ended meanwhile. | **Fixed** in 3ee06f8. |
| 594 | An unforced `cancel` killed a worker as it checked the shipped files, and its earlier tasks' handles were lost. | **Fixed** in 3ee06f8. |
| 721 | A driver that was cut off for 1.5 s computed finished steps again. In a script, cuts of 0.8 to 2.2 s repeated 12 to 39 steps of 160, and longer ones none. | **Fixed** in 8506e0e. None is repeated now. |
| 702, 714 | A driver that was cut off got `OwnerLostError` 20 to 31 s after the owner's death. | **Fixed** for other drivers' handles in 3ee06f8. **Open** for its own workers': 12 and 20 s. That is `DriverIsolated`, where promise 4 as worded and the 15 s cannot both hold. |
| 745 | A stalled task was waited for the whole 60 s. It was one of three children of a task on a node that had just restarted, and had seen only two return. | **Open.** It is a listed limit. |
| 715, 745 | With the head cut off and most nodes dead, a job finished nothing for 11 to 19 s, and some tasks took over 30 s. At times others ran on the nodes that were left, and for 3 s none was healthy. | **Open.** Probably `TaskTriesDeadNodes`, which is inferred. The judge's limits are stricter than the documents. |
| 741 | A driver was deaf for 2 s, just before the head and the owner went. It gave up 8.1 s after it had last heard either. | The judge is wrong: that is `GaveUpWithoutHead`. |
| 746 | Six of 13,206 finished tasks ran again while other nodes' links were slow or deaf. Three did so as their driver's silence ended. | Probably `RebuildOfSlowDownload`, which is inferred. The judge excuses only the node that ran the task. |

No judge was loosened for the last five rows, so they can recur.

The new tool was changed twice after it had failed a run, and nobody else has checked either change. It took a restarted node's old
and new ids for one member, and so reported verdicts that were never given (seeds 5 and 715). It now follows each id. And it counted
a `tenure status` that the end of the run had killed (seed 716), and now waits for the last one.

### The repeat after the last fixes

It was made on d219302, which adds replicas, read-ahead, the cache of small reads, the committer, timed imports and `--preload`, by
somebody who had written none of the code. `audit_all.py --seed 800` ran once, with the judges unchanged. **Ten of its twelve runs
passed, and no value was wrong.** No theme uses `--preload`, or checks that a replica was made.

| Seed | What happened | Outcome |
|---|---|---|
| 811 | A driver was muted for 13.5 s. Six finished tasks ran again as that ended, though no node had a fault. | **Open, and the system's fault**: it breaks the promise about 15 s. See below. |
| 805 | A stalled task took 61 s. Its backup began after 13 s, and was stalled too. | The judge is wrong: that is a listed limit. |
| 805 | With the head cut off and five nodes restarted, a job finished nothing for 15 s. Two other jobs nearly stopped for 8 s, beside two live nodes. | **Open**, as for seeds 715 and 745. |

A script repeats seed 811's fault. It mutes a driver for 4 to 6 s as it begins to read eight finished results, while the ends of other
tasks still reach it. Over six cuts, 43 of 48 tasks ran again if the reads were in order, and 7 of 48 if they were reversed. So
read-ahead multiplies a fault that does not need it. A cut both ways, with no task running, repeated none of 288. By reading, a
driver that still hears does not count as cut off, so its stalled downloads are hedged. Three of seed 746's repeats were probably this too.

These were tried by hand, from the documents.

| Trial | Outcome |
|---|---|
| Six chains of 60 steps of 200 ms, with a node killed (states of 256 KiB) or paused (2 MiB) after 9 s | Right, and two steps ran again in each. Stores and spill files were empty 30 s after the handles were dropped. |
| 150 reads in order, with one node killed and one paused. Changing a small value, and reading it again. Dropping results that were read ahead | Right, and the stores emptied. |
| Preloading a module that is missing, exits by `SystemExit`, starts a thread or makes a generator | As documented. |
| Preloading a module whose import kills the process | **Open.** The node starts, every task fails with `WorkerStartError`, and the log names no module. The page on operating says that a module whose import fails is left out. |

Changes to checks were read too. The loose ones have [since been tightened](#the-oracle-since-d808c23).

| Change | Verdict |
|---|---|
| 312eb40: each id is followed apart | The old check was wrong. The new one is **looser than it need be**: if the `status` that first shows a new id began before the restart was noted as over, any later verdict on that id is excused. A forged verdict 58 s later passes, and the old judge catches it. Waiting for the last `status` is as strict. |
| Fleet: a spill is accepted while the store is under half full | The old check was wrong, as replicas now go to disk. The new one is **looser**: it does not ask that the copy is archived, so any needless spill passes below 32 GiB. Ignoring `Commit` is sound. |
| A race counts until the owner hears of an attempt's end | Allowed. A retry that begins after that is still not excused. The time is kept for the task, so any attempt's end counts for every earlier run. |
| `NodeFailedToStartWorkers` counts from when the submitter hears | The old check was wrong, as the core counts so. The new one is **too wide**: its clock is not kept by job, so one job's failure renews the excuse for any other that ever failed to start there. |
| Pauses are a cause for `TaskAwaitsCalm` | Allowed: they make a fleet overloaded, and the submitter must have found it so. But a pause of any length counts, and one node's cut from everybody counts as every node being late. |
| `DriverIsolated` leaves out owners that are drivers | Stricter. It still covers a driver that has CPUs, as the core does, though the guarantees say only "a worker". |
| 7dbb623: the stencil case has a new workload, and its bounds went from 16 and 24 to 20 and 40 | **The old case passes, and should be kept too.** The new one has twice the outputs, and measures 16 and 32. |
| cc6f040: twelve jobs may import at most 60 times | **Removed with no reason given, and it passes** (one run). Its successor has one importing job. |
| The rest since f4617fd | Tests were added, or interfaces followed. One planted bug moved with its code, and was not planted again here. |

### After the last fix

Somebody else ran `audit_all.py` once more, on ae42358, with seeds 8846119 to 8846130. Eight runs of 12 passed, and no value was wrong.
The two tests above have been restored. The causes below are inferred from the records, and **all are open**.

| Seed, theme | What failed |
|---|---|
| 8846120, crowd | A cut-off driver got `OwnerLostError` 20 s after its own worker had died (`DriverIsolated`). |
| 8846124, everything | With the head cut off, 61 tasks spent all four tries on a sick node while another was healthy, and raised `WorkerCrashedError`. A job also finished nothing for 27 s. |
| 8846125, blocks | Six finished tasks ran again: four as a driver was muted, and two for a reader on a throttled link. |
| 8846130, stalls | Six finished tasks ran again: two after a mute of 15 s, and four after mutes of 21.5 s. |

Of 20,000 new simulator seeds from 400,000,000, three fail: 400003071 (a task waits 5 s), 400017028 (`NodeCrashedError` for an innocent
task) and 400018103 (promise 4 takes 15 s). So does 6102, which stops `plant.py simulator` unless it is given `--seeds 4000`.

## The oracle since d808c23

This was written by somebody who had written none of the earlier changes.

### Tightened

| Check | Now |
|---|---|
| `NodeFailedToStartWorkers` | Its clock is kept for each job. |
| `PlatformGone` | A node that was back from its verdict 5 s before the task's last run is not lost. |
| The fleet's spills | The copy must be archived. |
| The audit's incarnations | The restart that gave a node its id excuses no verdict on that id. A forgery that passed the old judge pins it. |
| A rebuild that waits in line | It is skipped only if the owner's rebuilds together exceed the least budget for running ahead, or a disk has been full. |
| A provisional `OwnerLostError` | It must be gone 12 s after the owner, and all who pass it on, are back in touch. It never comes down from a task to a result that has been read. |
| Replicas that are left on a node | Every owner of one must be kept for a silent driver, where any one was enough. |

### Changed after a seed had failed

In each the system did as it is meant to. Somebody else's verdicts follow the table.

| Seed | What the oracle got wrong | Now |
|---|---|---|
| 12408 | It looked less than a second after a loan's hour had ended, before the freed blocks were given back. | It looks 2 s later, if a node has nothing on disk but such blocks. |
| 14219 | Replicas on disk were allowed for a suspended table, but not for a task that sleeps until a silent driver is back. | Both, for the same hour, and only while the owner's node has recipes. |
| 19756 | A node decided to kill a worker, and so to keep its table, just before it heard that the worker had crashed. | That is an inherited table, whichever of the two the shell sees first. |
| 15894 | A backup raced an attempt that was still fetching, which did not count as a race. | It does, if that attempt is on another node and was sent a second earlier. |
| 14607 | `TaskAwaitsCalm` looked at the task's latest node, 18 ms after it had been moved from the dead one. | The one before counts too, until the next audit. |
| 22674 | It took a shelved attempt's lenders from the backup that had lost to it. | It also takes them from the run that ended last. |
| 39172 | `JobAwaitsQuorum` looked only at the first result of a `get`. | It looks at each. |
| 35801 | A task that woke with its driver started 20 ms before its node was listed again, which counted as an early free. | That passes for one second, and only while the owner would grant the hold. |
| 2168 | A worker gave up on an owner while its own node, whose welcome was lost with the head, could not yet speak. | That time counts as silence, as it does for an owner that has yet to be admitted. |

### The independent check of those

It was made from the diffs, by somebody who wrote none of them. The seeds were not replayed. With the narrowings, seeds 0 to 40,000 show no failure that the wider oracle did not.

| Change | Verdict |
|---|---|
| 12408 | As strict. Only the moment of the look moves, and the same judge follows. |
| 14219 | Right, but **broad**. It does not ask whether a sleeping task needs that very replica, and a later commit also allowed a silent driver's own. Nothing may be in memory, and it ends with the hour. |
| 19756 | Right, but it excused a table that was kept any time after its worker's exit was known. **Narrowed** to one second. |
| 15894 | Right. It does not check that the rival is fetching rather than queued, but it excuses only the kill of an attempt that asked for races. |
| 14607, 22674 | As strict. Each looked at the wrong attempt, and the first lasts half a second. |
| 39172 | Right for a `get`, which needs every result. It also excused a `wait` that another result could have ended. **Narrowed:** such a `wait` is judged as before. |
| 35801 | As strict. The result is still there, and each later audit looks again. |
| 2168 | Right. Such a node is as silent as one that is cut off, and the error is provisional. |
| `one_that_takes_its_time_fails_after_eight` | As exact, but it **pins a dearer rule**: eight nodes, where it was four. The contract names no number, and L8 records the cost. |
| `one_that_a_task_submits_fails…` | **Looser:** it took four to eight. It now requires exactly eight of a slow child, and four of a sudden one. |
| `a_dead_nodes_last_message…` | As strict. A withdrawn strike gives a third ruling, which the case beside it pins. |
| `an_attempt_that_dies_unlisted…` | As strict. It still fails if a dead attempt gets no slack. |
| `what_only_an_attempt_covered…` | The lease changed nothing, but the case **had stopped finding its planted bug**, since a killed worker's table now covers the borrower. It is also run with that table lost, and finds it again. |

The leases came with no change to the oracle.

### Still looser than at d808c23

| Where | What now passes |
|---|---|
| `names.rs` | Once a node has loaded a name whose owner seemed dead, and until that is confirmed, later holds are excused on that node, and on those to which it may have passed the handle in a task or a value. So are `Freed` there, and a task that was given such a handle and never runs. At first any process was excused. A sweep now counts the audits that meet one. |
| `errors.rs` | A provisional loss may come down from a task that only read the handle, or be shown to a worker of the silent driver itself. The contract says so. |
| `errors.rs` | A task that has ever met a passing failure may raise with retries left, and its dependents need not run. |
| `errors.rs`, `inherited.rs` | A result of a live table may be lost if it was made with a refused handle. Another job's task may fail for a table that was ever suspended, with no limit in time. |
| `kills.rs` | `WorkerFrozen` also covers a worker whose task has stalled. |
| `reclaim.rs` | `LoansOfSilentDriver` covers the driver's workers, all that descends from their results, and replicas. At rest, a held task's handles count as referenced, whether or not it has stalled. |
| `starvation.rs` | These are not ready: a task for 30 s after it raised for want of a value, one of a suspended table, one whose input exists only as a rebuild that differs, and a rebuild in line. |
| `starvation.rs` | A refused `put` counts as one of the task's values. `TaskAwaitsDisk` covers a full disk on its owner's node, and `NodeFailedTasks` one on the idle node. `NodeRunsAncestor` lasts 5 minutes after two strikes. A task's lenders include those that it gave up on. |

### Narrowed since

Somebody who made none of these has read them. They narrow rows of the table above, and the last two replace [changes that were undone](#four-changes-that-were-undone).

| Check | Now | Verdict |
|---|---|---|
| A task that raises with retries left | One and the same run must have met the passing failure and failed. | Stricter. |
| Another job's task fails for a suspended table | It must have been submitted before the table's node can have heard that the driver was back, unless that is dead. | Stricter. |
| A task that raised for want of a value is not ready | That lasts 10 s, and grows to 30 s only with a quarter of the time since it first ran. | Stricter. |
| `TaskAwaitsDisk`, for a full disk on the owner's node | The task must have run, or have a borrowed handle. | Stricter. |
| `LoansOfSilentDriver`, for what descends from the driver's results | Only a task none of whose results has been read can be asleep. | Stricter. |
| `NodeFailedTasks`, for an exclusion | It lasts 4 s, and not 60, for a task that can be a [trial](bugs/S20-excluded-node-that-had-recovered.md). | Stricter. |
| A verdict that is only in a horizon | It is judged like a saved one, with the profile that a head had saved of that member. It was not judged at all. | As strict. The verdict must pass the test for a false death, and a driver needs its 15 s. |
| Late members of an overload | A forgotten member counts. But any member counts only for trouble before its death, where the dead used to count for any. | **Looser** in one way: it counted live members that only a lost folder had. **Narrowed** to those that the present folder has, or has buried. A second reader found that narrowing (2ded016c) stricter: each member that it counts was once admitted, and so was counted before. |

### Later changes to tests

These were read by somebody who did not make them.

| Test | Verdict |
|---|---|
| `the_limits_hold…` in `tests/test_heads.py` | Accepted, with a tightening. It wanted one verdict in the heads' logs, but a head that is struck while etcd saves its verdict never logs it: 14 runs of 200 under heavy disk load. It now checks by the roster that exactly one member has gone. In five cases, with a strike at 5.4 s, the line may be missing, so those no longer show that a successor logs its own verdict. Three other runs of the 200 saw the value leave memory up to 0.2 s before the test's lower bound. That bound is unchanged. The cause was traced later: see [T30](bugs/T30-sweep-counted-from-an-earlier-outage.md). |
| `a_name_that_is_freed_while_the_driver_that_loads_it_is_cut_off_is_refused` | Stricter: the load is refused, and no read may fail. |
| `a_task_that_carries_a_stale_name…` | The same check. Its faults moved so that the load still gives up, now while its driver is in touch. |
| `…four_crashes_that_each_come_just_as_it_starts`, `…that_are_not_alike` | The same checks. The last crash is a second later, as the attempt that it hits now is. |
| `a_pools_worker_ends_with_it…` | Stricter: its gate opens only once the worker has begun to exit. |
| The check's interrupted reads (fb991783) | As strict, after one repair. Such a read used to have no answer in the record: it passed if its process died later, and otherwise failed even when the contract had ended its task. It now needs a cause in both cases. But any 15 s silence of the driver since the task was made counted as one, however long ago it had healed, and a forged record passed that way. The silence must now have lasted until 15 s before the interrupt, and that record is among the forgeries. |
| That repair (82200ba6) | Stricter, as read by somebody who did not make it. It only moves the start of the window later, so the faults that can explain an interrupt are some of those that could before. The silence must be as long as it was. The judge still catches all 76 forged records. |
| `a_known_difference_from_the_standard_pool_is_gone[W96]`, `[W4d]` | As strict. Each old program is kept word for word, with the same comparison, and must now pass: "a module does not import what the initializer has set" and `does_not_lose_the_rows_of_a_database_in_memory`. The new expected failures show what is still open. |
| `a_node_waits_for_a_head_whose_name_does_not_resolve_yet`, `node_rejoins_after_it_could_start_no_thread…` | The same checks, limits and faults. Their head is on 127.0.0.1 again, which their names resolve to. On another address the first could not pass, and the second looked up no name. |
| `each call has a large value as it is then`, for W37's expected failure | Stricter: the same change to an array, and 13 other values, each changed three times. |
| `the script has set what the task's code would load or count`, for W42's | Stricter: the same program, and two more. The new expected failure is a case that is still open. |
| `an_import_has_the_change_that_it_read_through_another_module`, for W87's | Stricter: the same import and a second one, also after a later change. |
| `task_does_not_go_on_without`, for W40's | **Looser** in one way: it takes an error where the old test took only one process's answer. It rejects the wrong `False`, for seven kinds of lookup. It stays, and the old program is an expected failure again, word for word. |
| `a_task_runs_a_set_up_whose_flag_only_the_driver_has_set`, for W86's | It was as strict, but its fix was undone. The same program is an expected failure again, in `a_task_runs_a_set_up_that_the_driver_has_run`. |
| `was_running_when_its_node_was_cut_off`, `writes_its_file_in_parts` | The same faults, limits and checks, with `creat` for `open`. Python's `open` is tested under both faults by `a_silent_nodes_attempt`, which is stricter: the file may never be short. |
| `comes_back_after_its_task_has_returned` | The same, with `creat`. Its nested form had lost its test with Python's `open`, so `opens_its_file_in_python` was added. |
| `a_repeat_that_dies` | Stricter: four more endings, and the same check. A third run is the only way to pass. The simulator's oracle did not change. |
| `what_travels_is_gone[W104]`, `[W105-variable]`, `[W105-draws]` | The new tests check more, but had dropped these programs, and none replaced a large value after the import. All three are back word for word, in `makes_what_the_callers_did_of`, and must pass. |
| `a_known_difference_from_the_standard_pool_is_gone[W5-slice]` | Stricter: the same array and slice, and the error must be the one about slices. |
| `…[W91]`, `[W96]`, `[W4d]` again, `W101-pickle`, `W101-string`, the case `W82`, `beside_a_count` | As strict. Each program is kept with the same check, and must now pass. |
| The fixture of `agrees_with_one_process` | As strict. It had turned `RATE = 0` into an assignment of a tuple for every case. That line is back, with `TABLE` on its own. |
| `…does_not_pay_for_a_slow_import_twice`, moved to the `alone` stage (bf230686) | Accepted. Its check, times and workload are the same, it injects no fault, and `make test-python` still runs it. It is **looser** in one way: other tests no longer delay the neighbour's driver. That delay removed the test's premise, a node that another job keeps busy. The move is no fix: after a delay of 40 ms the node [still pays twice](slow-imports.md#a-test-that-failed-under-load), and no test shows that. |
| The check's themes for etcd and disks, with D15, D16 and D21 (2ccc8cb2 to ccb8fd0b) | Accepted, but for the excuse in the next row. The earlier themes keep their faults, stores and limits, and the new rules only add checks. D15 counts cases that B1 already judges. No sample of memory is judged during a fault of the leader or of etcd, so D21's 30 s is checked only after one. Any fault of a node's disk excuses a repeat, as any fault of a node did, so `disks` says little about B10. |
| Its excuse for a repeat after damage to a driver's disk | **Looser, and removed.** It covered every task of the job, even if nothing was on that disk, and `erase` too, which damages no value. A driver with no CPUs has only cached copies and values that cannot be rebuilt, so the damage should repeat no finished task. The four records of `owners_disks` have no such repeat. The record that it passed is now a forgery. |
| The simulator's `NoRevival`, for K14's withdrawal of verdicts | **Looser, and undone.** It let a head revive an incarnation whose verdict a member had acted on, if that member had since stopped or had a verdict itself. It did not see what the status had shown. |
| The election's oracle, for the same | **Looser, and undone.** It let a deposed head announce a verdict that etcd no longer had, and ignored a repeated write that saved one again. |
| `a_name_that_is_freed_before_its_silent_driver_hears_of_it…` | As strict. It has the same faults and checks, and its owner lets go before the load. The old script required the loss that is K13. It is kept, and now requires the value. |
| The first half of `…kept_for_its_name_is_not_made_again…` | As strict. It has the same task, loss of the head and checks. The old script required a load that began after the release to succeed, which C11 forbids. The new load gives up behind a cut, and the test was seen to fail if the kept value is not spared. |
| `a_stall_is_confirmed_soon_after_its_limit…`, for S28 | The floor of 24 s is new. The ceiling is **3.5 s later**, with the same allowance for late checks. It was not undone: the old one, 21 s, required the stop that is S28, and no code can meet both. It followed the code's own margin, and is now fixed at 24.5 s. The 30 s of `audit_jobs.py` did not change. |
| `tasks_wait_for_healthy_nodes_that_pause_for_a_moment`, for S27 | Accepted. It is new, and replaces nothing. It allows one more failure than with no pause. Five of six seeds use that, and without the fix all have three more. It does not check that the extra one is a trial. |
| `a_name_that_is_loaded_behind_a_long_cut…`, for K13's expected failure | Stricter: the same script, a third length of cut, and no error at all. The new expected failure is a case that is still open. |
| `polls_its_dead_drivers_handle`, `cannot_reach_a_live_node`, `its_own_handle_too`, for T8's, T11's and K20's | As strict or stricter: the same scripts must now pass, the last two with more timings of their faults. T11's no longer tries a cut of 5 s. |
| The expected failure for W2 | As strict. It now seeds the worker first, which is the case that is still open. The old program must pass, with the same check: `default_generator_as_its_argument`. |
| `a_known_difference_from_one_process_is_gone[W39]` | **Looser** for the old program: it had to give one process's value, and now must raise, in `a_results_method_has_missed_its_change`. That rejects the wrong number. The new case, which sets the value back, still demands the right value. W39 stays open. |
| `…is_gone[W112-variable]`, `[W112-attribute]` | As strict. Both programs are back word for word, with the same comparison, and must pass: "each new value of its parent's variable" and "clears the attributes". The second had been dropped while it still failed. |
| `tasks_follow_the_driver`: a node's variable and `env_vars` | As strict. The same programs, with exact values. A later change in the driver now loses to both, as it did before W169's fix. |
| The judge's date for a worker's death after a drain (caa57bec) | Accepted, with a tightening. It moves that date earlier only once the drain's 30 s have run out, and B4's 10 s then start earlier too. But it also took a worker of the node's next life for dead. The worker must now end before the node exits, and that record is a forgery. |
| D21's late `status` (01997914) | Accepted. The 10 s are the same, and the `status` must still begin after etcd's return. It does pass an answer that took 3 to 10 s, which used to be killed. No promise forbids that, and the documents allow a new head 3 s. That commit also reformatted `check/`, which changed no syntax tree and has been undone. |
| `download_to_a_failing_disk` | As strict, after an addition. The fault and the workload are the same. The old test required the error that K41 is about. The new one requires that no error comes, and that a `get` which spans the disk's recovery is right. But nothing required the wait to end any more, so `a_read_does_not_wait_for_ever…` was added to the simulator's cases. |
| `a_full_store_uses_up_no_retries` | As strict. The fault of 5 s is kept and must still cause no error, but no longer causes a refusal. The added one of 40 s does, and has both of the old checks, with the same `max_retries`. |
| The simulator's disks and oracle, for K41 | Stricter in the oracle: `DiskFull` has one more condition. No fault, seed or workload changed. But `FillDisk` now stands for other files, so only a disk with a capacity tests the error after 3 s. Random faults are waited out, and test that error less. |
| The expected failures for W42, W120 and W135 | As strict. Each old program must now pass, W120's and W135's word for word, and so must W42's, which a second reader found missing. The new ones are cases that are still open. Several marks became strict. |
| The expected failures for W24, W105, W109, W131 and W178 | Restored word for word, since their fixes were undone. |
| `…is_gone[W112-flag]`, `W182-argument`, `what_travels_is_gone[W133]`, `[W133-harmless]` | Their fixes were undone. Each old program is an expected failure again, word for word, and strict. |
| `W112-directory`, `W141`, `W169-library`, `W170-object`, `-clear`, `-register`, `W176-loop`, the case `W2`, `beside_a_count` | As strict. Each program is kept with the same check, and must now pass. `W176-table` shows what is left of that bug. |
| `W169-directory` | As strict. It is still an expected failure, in `tests/test_drivers_surroundings.py`, with the same move to a folder that the node lacks. The exact value stands for the run in one process. |
| `…is_gone[W91-both-write]` | Restored word for word. It had been changed to a binary file, for a fix that was then undone. |
| `what_travels_is_gone[W134-append]`, `[W134-map]`, `[W134-moved]` | As strict. The three programs are kept with the same check, and must now pass. The new `W134-append` uses `ctypes`, which is still open. |
| `only_the_driver_has_counts`, and the marks of W15, W23, W40, W91, W108 and W152 | Stricter. The first no longer accepts an error. The marks are strict, or gone with the same program. `by_a_path_that_it_has_made` is skipped where the kernel refuses fanotify. |

### Tests of a script's pickles

Read by somebody who did not change them. Each fix but W173's has a test that was seen to fail on the code before it.

| Test | Verdict |
|---|---|
| The expected failures for W121, W132, W168, W171, W172, W174 to W177, W181, W39 and `W164-inside` | As strict. Each old program is kept, with the same comparison, and must now pass. `W39`, `W39-name`, `W164-inside`, `W168` and `W181` hold new programs that still fail. |
| `W176-keyword`, `W176-counter` | Both passed once W170's fix was merged, and must now pass, word for word. The expected failures of those names register with `copyreg` instead. |
| `disk_bytes`, for [T31](bugs/T31-count-of-a-changing-folder.md) | As strict. It skips no file, and changes no limit. |
| `inside_an_argument`, for W164 | Narrowed along with the fix, and as new as that. Its class no longer reads a list too, so it was looser. That case is now the strict expected failure `W164-beside-a-list`. |
| `large_table_without_pickling`, for W173 | Removed along with the shortcut that it tested. The older expected failure is unchanged. |
| `a_third_drivers_handle_outlasts`, for K20's expected failure | Stricter: the same faults must now pass, with more kinds of silence. It fails without the fix, as do the new tests for K40 and K60. The new expected failure is a case that is still open. The oracle did not change. |
| The marks of H52 and T6 | Stricter: they are now strict. |
| `stalls_under_a_read`, for K50 | As strict. The stall of 5 s is kept, and is still expected to fail. One of 2.2 s is added, and fails without the fix. |
| `was_not_waited_for`, now `though_its_task_allows_backups`, for W9 | As strict: the same script, which must now pass. It fails without the fix. |
| `keeps_the_only_cpu`, for K24 | As strict. Both old cases must now pass, and fail without the fix. Two cases that are still open are expected to fail. |
| `reached_the_subprocess_first`, for W151 | Stricter: the same script and value, with no retry allowed. It fails without the fix. |
| `a_silent_nodes_attempt`, `writes_its_file_in_parts`, for W70 | As strict. The old cases are unchanged. The added ones, and `whose_subprocess_has_reopened`, fail without the fix. |
| `grandchild_that_refuses_backups`, for W156 | Unchanged but for its mark. A reviewer had cut its sleep from 90 s to 40 s, and that was undone. |

### The case `W224`

Its program now passes, as "a library's flag that the script has reset", with the same comparison. `W224` holds a new one that still fails. A second reader found both as strict.

### The oracle's change for K11

Read by somebody who did not make it. **It is only stricter.** `TaskAwaitsCalm` had three causes. A head in a minority is no longer one. The submitter's own trouble no longer includes a cut between
another site and everybody. Four late nodes now also need lateness that recurs. Each new cause implies an old one, and nothing else in `crates/sim/src` changed for K11 or K14.
The planted bug for the grace period follows its rule, and has the same effect. At the time of the review, seeds 0 to 11,999 passed, but for 4759, which [S13](bugs/S13-more-seeds-that-fail.md) already lists.

### Four changes that were undone

Commit 7c9720b9 changed the oracle after five seeds failed. Somebody who did not make it compared each change with the documents at d808c23.
All four were undone, and what became of their cases is under [S13](bugs/S13-more-seeds-that-fail.md).

| Seeds | Verdict |
|---|---|
| 42370 | The oracle is wrong to miss a verdict that is only in a horizon, but the replacement was **looser**. It gave the member no profile, so a driver needed 3 s of silence and not 15, and any such node got a silent driver's hour. |
| 4759 | The oracle is wrong to miss a late member that has since been forgotten, but the replacement was **looser**. It counted every member of every earlier folder, so a cut of the head made machines "late" that had died long before. |
| 62238 | **A wider exemption.** `NodeSavesUp` needs the larger task to be waiting. The change excused 5 s more, and reworded the guarantee to match. |
| 20849, 57438 | **A wider exemption.** `LoansOfSilentDriver` covered what the driver had borrowed or lent. The change added all that descends from any task that had ever given up on it. |

### The scheduler and its oracle

Each row was read by somebody who did not write the change.

| Change | Verdict |
|---|---|
| K34's script, for seed 4544 (26446a94) | As strict for what it shows. It has the same fault and the same check of the oracle, in 240 timings, and it failed by the bug's own rule. But it is **not the same case**: its parent runs again on the node that was mute, and the seed's ran elsewhere. The seed had stopped failing, so it showed nothing any more. |
| The four checks that were named as too loose | All four are as [tightened](#tightened): the clock of `NodeFailedToStartWorkers` is kept by job, `PlatformGone` has `was_back_for`, the fleet asserts that a spilled copy is archived, and the forged verdict on a new id is among the audit's forgeries. |
| `TaskAwaitsNode`, for [K35](bugs/K35-handed-back-as-a-cut-heals.md) | **A wider exemption, and undone.** For one audit after a task was sent on, a cut of the node that it had left counted too. |
| `no_room`, for [S30](bugs/S30-views-taken-for-a-disk-fault.md) | As strict. A refusal that blames the disk must still have waited for it, and any other must still have had a full disk. A second reader notes that it is looser in one way: an early refusal that names no holder now passes if the core does not blame the disk. |
| L8's case of a blocked task | It is as it was, and is expected to panic. Its fix was [undone](bugs/L8-innocent-tasks.md). |
| K35's script, for seed 7924 | As strict. It has the same cut and hand-back, and is expected to panic by the same rule of the same oracle. |

These have been narrowed further. Somebody else read them: each only adds a condition or shortens a time, so none passes a run that failed before.

| Check | Now |
|---|---|
| `NodeFailedToStartWorkers` | It lasts 4 s, and not 30, for a task that can be a trial. |
| `NodeRunsAncestor` | The 5 minutes need another node that fits the task, and is live or expected back. |
| `NodeFailedTasks`, for a full disk on the idle node | The disk must have been full within 5 minutes. Any time since the task was submitted used to do. |
| A task's lenders | One that it gave up on counts only if that was during or after the run that ended last. |

The other rows of [the table](#still-looser-than-at-d808c23) stay, for these reasons.

| Row | Why |
|---|---|
| `names.rs` | It is the open bug [K13](bugs/K13-load-that-gives-up.md), and can go only with that. |
| A provisional loss that comes down, or is shown to a silent driver's worker | The contract now requires it. |
| A task that raises with retries left, after a passing failure in the same run | Such a task stalls and uses no retry, so the old check would fail a run that is right. |
| A lost result of a live table, and another job's task that fails for a suspended one | At d808c23 that table died with its worker, and `OwnerDied` excused both, with more. |
| `WorkerFrozen` for a stalled task | A task that hangs is now stopped before it is replaced. It must have stalled for the whole limit, by the simulator's own clock. At d808c23 `LostRace` excused that kill. |
| `LoansOfSilentDriver` | A silent driver's workers' tables, and tasks that wait for it, are now kept for its hour. The old check would require their loss. It still does not ask which replica a sleeping task needs, and no narrowing of that was tried. |
| A held task's handles, at rest | The task holds them while it is pending. A task that is pending for no reason is left to `NoStarvation` and to the check for progress. No narrowing was tried. |
| Tasks that are not ready | Each waits by design for something other than a CPU, and each wait has its own bound or cause in the oracle. |
| A refused `put` counts as a value | The task cannot succeed on a node whose store is smaller, so that node is not idle for it. |

### The cases `W245` to `W249`

The fixes for W245, W246, W248 and W249 had each replaced their case by a narrower one. All four fixes were undone, and the cases are as they were.
The case `W247` became "mocks in a module". It is as strict: it has the same patch, in three ways and not one, at the usual limit of recursion.
## The rule for silent drivers in K13

Checked by somebody who did not write it. `a_load_on_the_small_side_of_a_cut_keeps_its_value` was an expected failure, and is now a stricter passing case: it has more timings, and forbids any error or repeat.
Its script with a cut of 14 s loses the value without the rule. No rule of the oracle changed.
## The tests of W242 and W243

In `tests/test_risk_programs.py`, the expected failures `W242` and `W243-module` now import by a whole string, which is still open. Their old forms, and the closure, the `partial` and the view, are now tests that must pass,
with the same comparison against one process. The reviewer found them as strict as before.

## The tests of W120, W164 and W215

Checked by somebody who did not write them. The later fixes for all three were undone, and their expected failures are as they were. The tests of what those fixes did went with them.
The case `W174` became `W174-del`, with the same program and mark.

## The tests of W141, W223, W224 and W232

Checked by somebody who did not write them. The two cases of W141 and the one of W232 that lost their marks fail without their fixes, and pass with them.
`inner_module_that_only` now has two cases. The driver's expects the same value as before, and the parent's is a new expected failure. The other two only lost their marks.
The fixes for W223 and W224 were undone, and their cases are as they were. Three new guards each fail with one of the attempts that were undone or narrowed.

## `two_stalls_of_fifteen_seconds`

Checked by somebody who did not write the change. At d808c23 it required exactly six runs of the six readers. It now requires six, and one more for each attempt that noted that it gave up.

**It is as strict about repeats as the contract allows.** Every reader must be told within 10 s, so a reader gives up in a stall of 15 s. Its `"lost"` must not count, and it has no retries, so it must run again at no charge.
With nobody giving up, the condition is the old one. The checks of the values, of the finished work and of the worker's handle are unchanged.
It does not require that anybody gives up, or that the error says that it is provisional. Nor did the old one.

**We found no new way for it to fail by chance.** A worker is put in doubt only as its read is failed (`runner/doubts.rs`). It is not killed, and gets no further task. So the attempt that is void
is the one that catches the error, and it writes its note before it ends. The driver is needed to run it again, so that happens at most once in a stall. An attempt that is handed back before it starts notes nothing.
A node that is suspected on an overloaded machine could still repeat a task with no note. That would have failed the old count too.

It passed five times with a restart of the head and five times without, on three cores that ran other tests too. Each had four attempts that gave up, and ten runs.

## The tests of W9, W40, W70 and W151

Checked by somebody who did not write them.

| Test | Verdict |
|---|---|
| `a_repeat_that_hangs_does_not_leave_the_file_short` | The old expected failure must now pass, and `backup=False` is a new one. Its repeat used to end by itself after 60 s, which on a loaded machine could have mended the file. It now never ends, so the read is given 120 s. |
| `does_not_seem_absent[library]` | Its `configparser` now raises, which has a test of its own. The case uses `linecache`, with the same check. A parser that is filled at import is a new case. |
| `reached_the_subprocess_first` | As strict. `os.system` must now pass, and `asyncio` is new. |
| `through_a_long_pause` | New. Its pause was only 5 s longer than the limit that it must outlast, and is now 20 s longer. |

The wider fix for W91, W134 and W155 was undone, and their tests are as they were.

## The tests of K13, K83 and K86

Checked by somebody who did not write them. No rule of the oracle changed. The cases of K83 and K86 lost only their marks.
Three expected failures of K13 became passing cases, which have more timings and forbid the error. The handle inside is now in a task's output, where it was in a `put`. That `put` is the first half of `…two_levels_down`, and must be kept.
Their helper `is_freed_behind_a_cut` now runs for longer, and asks the same. All are as strict as before.

## The tests of W256, once its fix was undone

This came after the next section. `W256-tasks` and `W256-executor` are back as they were. The passing tests of the fix became `W256-script` and `W256-ended`, or went with it, as did `W256-lock`.
`W256-twice` and `W311-wrapper` now must pass. `W256-class` passed without the fix, so it also checks the module whose patch has ended, and is still expected to fail.

## The tests of W256

The expected failures `W256-tasks` and `W256-executor` became "mocks with autospec", which begins with the same patch and compares with one process in the same two ways. The reviewer found it as strict, and saw the fix's four tests fail without it.

## The fixes to S32 and S40 to S45

Checked by somebody who did not write them. No rule of the oracle changed. The cases of S32 and S41 to S44 lost only their mark as expected to panic, and their scripts are the same.
One planted bug follows a renamed function, and is the same fault. The fix to [S40](bugs/S40-wait-for-a-silent-driver.md) was undone, and its case and planted bug are as they were.

## The reviewers' last five mends

Somebody who wrote none of them compared about 60 programs in one process, before the mends and after: those of W169, W152, W233, W42 and W232. All five stay. No test was changed.
Four rare programs that were right are wrong, and are expected to fail: `W232-once`, `W304-kept`, `W304-older-pool` and `W42-view`. Each passes before the mends. The pages say why the old bugs are worse.

## The tests of W320

Checked by somebody who did not write them. No existing test changed. The cases of W224 and W232 that came with them are new expected failures.
The author's record shows seven cases failing without the fix. The reviewer saw such programs lose their rows before it, and keep them with it.

## The tests of K90

Checked by somebody who did not write them. The fix changed no earlier test and no rule of the oracle. Its scene with real processes has since gained a firewall that rejects, for K93, and is otherwise as it was.

## The tests of W330

Checked by somebody who did not write them. One test lost its mark as an expected failure, and is otherwise as it was. The author's record shows it and the new program failing without the fix,
and the reviewer saw both pass with it. The reviewer added one test, with a mend of one line, which nobody else has checked.

## The tests of W331

The fix was undone in review, and its expected failure is back as it was. The tests that came with the fix went with it. No other test changed.
`tests/test_rewritten_data.py` now has the warning that was kept, and programs that the fix made fail. The reviewer wrote it.

## The tests of K96 and S32

Checked by somebody who wrote neither fix. The fix to K96 changed no earlier test and no rule of the oracle. `a_job_that_is_left_a_sliver_of_a_node_still_gets_turns_there` stays as an expected failure,
since a whole run reaches the weights that it sets by hand. So [K96](bugs/K96-sliver-of-a-node.md#what-is-left) has a row in the README again.

The case of [S32](bugs/S32-result-waits-for-an-idle-attempt.md#tests) stopped panicking with the fix to K90. Its script is kept unchanged as a case that must pass, and the expected failure is that script with one more node.
A second reader found that as strict: the faults and timings are the same, and the short cut must now pass on its own. That reader only read it, and the new cases of K96 and S51.

## The tests of trusted results

Checked by somebody who wrote neither [the rule](trusted-results.md) nor its tests. That reviewer's own mends have not been checked by anybody else.

| Test | Verdict |
|---|---|
| `test_the_corpus_has_the_same_digests_under_two_hash_seeds` | Weaker, and it hid a regression. It excused ten values whose forms had been deleted. With no room at their owner, four such values were lost with one node, and the earlier build rebuilt them. The forms and the old assertion are back, and `corpus.UNSTABLE` is gone. |
| `test_the_corpus_is_rebuilt_on_another_node` | Weaker for the same ten, whose digests it no longer compared. It now compares those of all kept values, and it counts the runs of each value rather than their sum. |
| `test_the_error_names_a_type_that_cannot_be_compared` | As strict. It makes the same assertions about the error, and its old program must now succeed. |
| `test_a_deterministic_value_is_rebuilt_on_another_node_without_a_false_alarm` | As strict. Its two kept values run once, so it compares their digests on both nodes, as made and as loaded. The others are still rebuilt. |
| `test_instances_of_the_scripts_own_class_are_rebuilt_without_a_false_alarm` | As strict. One case is rebuilt, and the one with a method compares digests. |

`tests/test_script_classes.py` did not change, and the simulator's `seeds.rs` only gained cases. `test_deterministic_result_is_readable_after_its_node_dies` did not change either,
but its doubted kinds are now read from their second copy. The corpus covers their digests, and `test_doubted_result_that_its_owner_has_no_room_for_is_rebuilt` covers a real rebuild.

## Tests that were loosened or deleted between d808c23 and e9aff426

A review of e9aff426 listed these. Somebody who wrote none of the changes then read each against the old test and [the promises](../check/PROMISES.md).
The four that are restored or tightened here have [a second reader's verdicts](#the-four-that-were-restored-or-tightened).

These had no record:

| Test | Change | Verdict |
|---|---|---|
| `broken.rs`: the bound on failed starts | It followed the time limit, and so rose from 125 to 191, and from 95 to 128. | **Wrongly looser.** The old bounds are back, and pass. |
| `a_driver_that_is_muted_and_then_cut_off_repeats_nothing` | Deleted in 5059b70c, as "a case that showed nothing". | **Restored** as it was. It passes. |
| `test_what_a_task_makes_of_a_rebuilds_passing_error_does_not_count` | Deleted in fac1f56e, when the fix to [L25](bugs/L25-fallback-values.md) was undone. | **Restored**, and expected to fail. It now names the fallback that stands. |
| `an_excluded_node_is_tried_again_ever_less_often…` | Renamed. | As strict: its body is the same. The old name is no longer true, since trials are 4 s apart, and D7 promises no back-off. |

These were declared in a bug's page:

| Test | Verdict |
|---|---|
| `test_laggards.py`, `test_backups.py`, and the simulator's `backups.rs`, `laggards.rs` and `locality.rs` ask for backups | As strict with backups, which D11 now needs, since F1 forbids them by default. The defaults have cases of their own, that nothing runs twice and that a clogged link ends in 35 s. **The old time limits no longer hold for the defaults**, and `locality.rs` has no case for them. |
| `test_outages.py` and `a_read_of_a_workers_handle…` require an error in a cut of 15 s | As strict as C30 allows. The error must come within 10 s and the next read must be right. The first also requires it to be provisional, and the second forbids it in a wait of under 7 s. |
| `cannot_reach_its_driver_either…` | As strict as C30 allows: exactly one error, and one repeat. |
| `cut_off.py`: `play` | **Looser than needed.** It allowed a repeat for each chain. It now allows one only for each attempt that noted that it gave up. |
| `a_silence_of_fifteen_seconds`, `a_second_silence`, `the_grace_period_outlasts` | As strict as D1 allows. Errors and repeats must both equal the reads that gave up, which are at most one for each silence of over 8 s. No worker may be killed. |
| `tasks_of_other_jobs_fail_in_time`, and three cases of `headless.rs` | As strict. Each count is still exact, and has grown by the provisional errors and the repeat that C30 requires. |
| `an_owners_silence_does_not_count` | C30 forbids its old claim. Its successor makes it for the driver's own handle, and for a longer cut too. |
| `failovers.limits` | As strict about the 10 s and the 30 s, which it measures as before. It now checks the roster too, and so may accept a verdict that no head logged. |
| `broken.rs`: the times of two `…is_not_waited_for` | As narrow as before. They moved by the rests of [L13](bugs/L13-tries-spent-in-an-instant.md), and are far below the 300 s of a wait. |
| `sick.rs`: `a_bug_that_has_failed_on_two_nodes…` | Looser in time, as D6 requires: the last try waits for a node that has not failed. It pins when that wait occurs, and the number of crashes. |
| `test_code.py`: `takes_its_code_along` | As strict. The limit is now 64 MiB, and the file is just over it, as before. |

### The four that were restored or tightened

Somebody who did not write them compared their text with the earlier versions, and did not run them.

| Test | Verdict |
|---|---|
| `broken.rs`: the bounds on failed starts | **As strict as at d808c23.** They are 1,010, 125 and 95, which is what its formula gave. Two of the three windows of time are as narrow as then, but 22 s and 11 s later, as the table above says. |
| `a_driver_that_is_muted_and_then_cut_off_repeats_nothing` | It did not exist at d808c23. **As strict as when it was deleted**: its text and its script's helpers are the same. |
| L25's `a_rebuilds_passing_error_does_not_count` | It did not exist at d808c23. **Its body is as strict as when it was deleted.** The new line only names the value, where `pytest.raises` would have failed anyway. It then had to pass, and is now expected to fail, with the text `the fallback None stands` alone. |
| `cut_off.play` | **Not as strict as at d808c23**, which allowed no repeat in the grace period. That still holds for a cut of up to 8 s. A longer one may repeat a step for each attempt that noted that it gave up, and at most 12. Under C30 such an attempt must be told, and its fallback must not count, so those repeats are needed. The checks of the values and of finished steps are unchanged. |

## Expected failures that could not fail for another reason

At e9aff426, with `init` broken, 194 of 210 cases still counted as expected failures. Now [one rule](../tests/support/expected_failures.py) covers the inline marks and
`tests/bugs/open.txt`: a case counts only if its own comparison fails with no error on the way, or if it shows the text that is listed for it.
`make test-marks` runs all of them on three broken copies of the package. These are the counts for 320 cases:

| What is broken | Still expected | Failed | Passed |
|---|---|---|---|
| `init` raises | 0 | 299 | 21 |
| Every task raises before it starts | 0 | 298 | 22 |
| No runtime: `init` raises, and no head or node starts | 0 | 320 | 0 |

The first runs, of 308 cases, left 6 expected with `init` broken, and 11 with tasks broken. The next left 5 with tasks broken. Each caught errors by itself, or needed no task, and now names its text or runs a task first.
Only those five were run again, and they are counted as failed above.

The cases that pass accept an error as an answer, or only count workers. Their marks are strict, so that pass fails the run. Once such a mark is removed, its case would pass on a broken runtime too.
A comparison that fails for a `"timeout"` still counts as expected, and a wrong value is pinned only where a text is listed.

Thirteen cases allow a pass, since each depends on a race: the eight with `?` in `open.txt`, and the inline marks of K12, P1 (two), R18 and W96.
L25 and `W5-slices` are now strict. On Python 3.12 and 3.13, the 110 cases that `make test-versions` runs fail as they do on 3.11.

The cases that only the journal had are in `tests/bugs/test_leftover_cases.py`. Those that no longer show are ordinary tests there. These still have no test: R24, which needs a machine whose clocks all stop,
K13's last item, two of W9's three, W37's growing dict, W90's crash, W151's subprocess that native code reaps, and the waits and repeats of H1, H30, L2, W4b, T11, T14, K5, S15, W150, P6, L14 and S27.

## The judges of seed 9512500, churn and time limits

Checked by somebody who wrote none of them.

| Judge | Verdict |
|---|---|
| The oracle's verdicts (2eb80f12) | Right, and nothing was lost. In the replay, `1.0#38` is named at 1.72 s and released at 1.85 s, and its name is first loaded at 6.49 s. The incarnations of one node share a term, so numbers are enough. Such a verdict now gets the exemptions of any verdict on a live node, and no others, and must now also be fair. |
| `nor_does_one_that_a_task_submits` | Stricter. It has every run that it had, and the same again with the default `backup`. |
| `test_a_module_that_arrives_after_its_worker_has_been_ended_does_no_harm` | [As strict](bugs/R177-time-limit-spent-on-code.md#review). |
| `although_its_first_hangs[polls-lasts]` | It took 11.8 s at a load of 86, of which 10 s are a timer. It is an open case again, since [its fix was undone](bugs/R112-second-attempt-that-raises.md#outcome). |
