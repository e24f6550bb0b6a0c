# State, files and second copies on real machines

## The question

On one machine every worker can read the driver's files, a second copy crosses no link, and a killed process loses nothing that it has written.
So only separate machines can answer this: **do the checked state, `tenure.output` and second copies keep their promises when the nodes lack
the driver's files, the driver's link is slow, a machine loses power or its disk, and the network is really partitioned?**

Six machines are the fewest for that: a driver, a head, and four nodes, so that two copies and a spare node remain after one is destroyed.

## The promises, and how each was checked

The checker wrote none of these features. Eight drivers ran at once, each recording every value or error that it got. The job's modules were on the drivers' machine alone.

| Promise | Client, and what its record must show |
|---|---|
| A task and its rebuild have the state of their call. | Chains and nested tasks under set-ups that depend on their order, `mock.patch`, a sent dict, an environment variable and a script's global, bumped and reverted. Each value equals the driver's own, bit for bit, also when rebuilt under a later state. |
| Any other difference raises `StateError`. | Each round changes an undeclared dict for one call. That call must raise, and name it. |
| A pool takes the modules at its first call, also for workers that replace lost ones. | An `Executor(4)` for each round, with a module changed after the calls. Each value equals the driver's own. |
| An `Executor(1)` is one process, or is broken. | Four of them count in a global and in a module. No count may be wrong, and a broken pool must stay broken. |
| A file from `tenure.output` is whole or absent, even after a power cut. | Slow writes, by Python and by a subprocess, some with `backup=True`. Each file whose task returned must be whole on its machine. A plain copy of each is the control. |
| A disturbed attempt leaves no wrong value. | A task with a fallback for any error, a table that is filled in place, and a subprocess whose status is ignored. |
| QuantLib's results, and those with `keep=True`, outlive a node. | Bootstrapped curves on default settings, and random bytes. Each is read on the nodes again and again, and its digest may not change. The curves are within 1e-9 of the driver's. Nearly all differ from those in the last bits, so a rebuild would not do. |
| With `keep=False`, a rebuild that differs is refused. | Random bytes: the first value, or `NondeterministicTaskError`. This also shows that the faults destroyed copies. |
| The end of a large job costs no node. | Another job calls that node, and reads handles that a worker there owns. |

## The runs

They were on real machines: four cores for the drivers, one for the head, and two for each node. Their network is tunnelled, so the times are only a guide.

| Run | Commit | The drivers' link | Faults | Outcome |
|---|---|---|---|---|
| 1 | ca84f72c, merged with f4c8ebf9 | Fast | In 165 s: a kill, a power cut, a pause of 10 s, a node cut off for 12 s, SIGTERM to all of a node's processes, the drivers cut off for 13 s, and a power cut of all four nodes. | **Three clients failed on every call**, by their own mistake: a module read a file beside it, and only a package's data is sent. The other five had no wrong value and no loss. |
| 2 | e2a84370, merged with f4c8ebf9 | Fast | The same, with that file in a package. | No wrong value and no loss. 7,260 reads under changing state, 8,464 of QuantLib's results, and 10 broken pools. |
| 3 | 900eaffc | 20 Mbit/s, 40 ms | In 165 s: a kill, a power cut, a pause, a one-way cut, the drivers cut off for 24 s and declared dead, and a machine destroyed. | No wrong value and no loss. One read took 36 s, with the link full of the drivers' copies on their way back to the nodes. `tenure status` timed out once on that link. |
| Large | 9e611053 | Fast | A job with 4 million results on one node ends. | No verdict. Its 4.1 GiB were free at the first look, after about 5 s. The other job's slowest call took 0.07 s, and all 100 handles were readable. |
| 4 | 328d3ff6 | 50 Mbit/s, 40 ms, 0.5% lost | In 105 s: a silent power cut, a node killed while the head was down, a cut between the drivers and one node, and a power cut of all four nodes. | No wrong value. **One QuantLib result was lost.** It was first read in the second in which all four nodes lost power, which is the exception `BothCopiesLost`. The link was made fast again for the last 24 reads. |
| 5 | dd513f6f | Fast | As in run 2. | No wrong value and no loss. 7,260 reads under changing state, 8,307 of QuantLib's results, and 13 broken pools. |

After runs 1 and 2, all 4,240 files whose tasks had returned were whole, and so was every other file from `tenure.output`. Of the 4,258 plain copies, 4,114 were damaged.
Killed workers had left 15 drafts. The 2,920 of runs 4 and 5 were whole too, as were the 494 of run 3 that were not on the destroyed machine.

The task with a fallback was seen to catch an `OwnerLostError` only in runs 1 and 2, and its value was right.

A first trial on one machine showed wrong values. The client's own cache lacked a part of its key, and they went when that was mended.

## What was found

- **W990.** The error for a kept result that has lost both copies advised `keep=True`, and did not say that there were two. 6a01e2dc mended that, and `tests/rebuilds/test_both_copies_lost.py` tests it.
- Reading many lost results one at a time is slow if their states differ. After all four nodes had lost power, 1,820 took about 85 s on the fast link. The likely cause is that each state starts a worker.

## What was not checked

Any commit after dd513f6f, joblib and Dask, a shared file system, standby heads, machines of different kinds, and another job's silent driver. Attempts that overlap were checked only through `tenure.output`, on each machine's own disk.
