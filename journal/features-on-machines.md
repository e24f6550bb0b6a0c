# Leases, checkpoints, history, accounts and batches on real machines

## The question

On one machine no packet is really lost, and a killed process loses nothing that it has written. So only separate machines can answer this:
**do one attempt at a time, checkpoints, submitted jobs, the history, accounts and batches keep their promises when the network is really partitioned and machines lose power?**

Six machines are the fewest for that: storage that a cut need not touch, the drivers, the head, and three for nodes, so that a parent, its child and a retry can each have their own.

## The promises, and how each was checked

The checker wrote none of these features. The clients are in `check/features/` on the branch `field-clients`. They ran at once, and each recorded what it sent and got back.

| Promise | Client, and what its record must show |
|---|---|
| One attempt of a task runs at a time. | Flat and three-level jobs write files in eight parts, over 0.4 to 32 s. Each line names its attempt. A file must be whole and from one attempt when its result is read, and 40 s later. No two attempts' writes may interleave. |
| A task that only computes runs again within 2 s of a silence. | Tasks of 0.3 s, with the time from each call to its value. |
| A resumed run is never stale or mixed. | A random input, a chain of 24 steps, 72 prices and a batch of 1,000 items, all in MinIO. Every value must have the same input, which must be that night's. Each night reuses the address, and its first two drivers are killed or paused. |
| A submitted job outlives its machine and the whole cluster. | The same script under `tenure submit`. `wait` must exit with 0, and `logs -f` must show the right answer. |
| The history has each job's outcome, `tenure tasks` shows a running task, and `tenure kill` ends its job. | Short jobs that succeed, raise, are killed or call `os._exit`. The history is read after the faults. |
| A cap holds, and a higher priority does not wait. | Eight callers in an account capped at 3 CPUs, judged by their tasks' own times. In run 1 a low priority keeps the nodes busy. |
| Batches and per-worker objects give one process's values. | Chained maps, a reduction, and batches that are held and read again after later faults. Each task must get its own one of eight models. |
| A job has its own packages, also on a restarted node. | Two jobs ask a private index for different versions of one package, and each task returns the one that it has. |

On one machine, five nodes share a folder, and tasks write with `open(path, "w")`, through a shell, and with `tenure.output`. Between machines they write to a small file server with no locks,
directly or from a shell's child. Those sockets drop unsent bytes when their process dies, so the stated limit on bytes that the kernel has taken was not tried.

## The runs

The machines had 19 cores in all, and six nodes. Their network is tunnelled, so the times are only a guide. Except in the first cut of run 1, both sides could reach the storage.

| Run | Commit | Faults | Wrong files | The rest |
|---|---|---|---|---|
| One machine | 94cf453b | In 240 s: pauses of 3 to 30 s, stalls of a node's own process for 4 and 28 s, kills of nodes and workers, and two pauses of the driver for 6 s. | 0 of 3,862, of which 137 were written more than once. | The slowest of about 6,000 computing tasks took 2.02 s, with its own 0.3 s. The checker replaced the installed package by mistake near the end, so some workers failed to start. |
| Control | c2763174 | The first 120 s of the same. | **4 of 1,043**, and attempts' writes interleaved. | That version has no `tenure.output`, so those tasks raised. A first try did not start, since the client passed `init` a newer option. |
| 1 | 94cf453b | In 235 s: nodes cut off for 8, 14 and 34 s, pauses of 6 and 31 s, a power cut, a kill, and the drivers cut off for 30 s. | **2 of 3,200.** | All right: 5 nights, 19 submitted jobs and 132 outcomes. Once `tenure tasks` lacked a task, and named the paused nodes. |
| 2 | a8a80f70 | In 215 s: nodes cut off for 23 and 31 s, one way for 12 s, and for 28 s with no head. Then the drivers cut off for 28 s, and a power cut of the head and every node. | 0 of 4,277, of which 250 were written more than once. | All right: 3 nights, 11 submitted jobs, 154 rounds of batches, 346 of models and 937 of packages. Of 76 outcomes, three failures were `lost`, as documented: they ended while no head could be reached. |
| 3 | a8a80f70 | The drivers cut off for 30, 15 and 30 s, with 48 three-level jobs at a time. Short-lived drivers on the storage's machine could relay, so the paths came and went. | **6 of 3,306.** | Not run. |
| 4 | 8df487ca, with a draft of the mend | As in run 3. | 0 of 3,191. | Not run. |
| 5 | The same, with a later draft | In 135 s: the drivers cut off for 20 s, a cut that moved between machines, MinIO paused for 22 s across a power cut, and every machine of nodes isolated for 14 s. | 0 of 2,562. | All right: 2 nights, 7 submitted jobs and 68 outcomes, of which one was still `silent`. |
| 6 | 66220f44, less an unrelated change to futures | As in run 3. | 0 of 3,000. | Not run. |
| One machine | 0e5be21f | The first 70 s of the first run. | 0 of 1,495. | The slowest computing task took 1.65 s. |

The second look had not yet come for 10 files of run 1, 127 of run 3 and 4 of run 4 when they were counted.

## What was found

- **A losing attempt's descendants emptied finished files.** All 8 wrong files were whole when the top task's value was read. In those that were examined, a leaf then reopened the file up to 5 s later, and was killed.
  A confined attempt of the top task had lost, and its descendants were freed before it was given up. 66220f44 and the commit before it mend that.
  - The first guess, that any confined loser would do it, was wrong: six trials with two attempts passed. It took a silence of the second one's node, and then a third attempt. That spoiled all 12 files in each of four trials.
  - `tests/attempts/test_late_descendants.py` has that case, and fails at a8a80f70. It already passes at affb190a, before the mend, probably through c9cb4d92. So runs 4 to 6 do not show which change gained what.
- **The mend's drafts left losing attempts blocked.** They waited for children that would never be freed. `shutdown` took about 23 s, and 86 were still running long after run 5's last fault. At 66220f44 that `shutdown` does not wait.
- **Tasks of a capped account were stranded** for 8 s, apparently on a node whose part of the cap had moved, while later ones overtook them. cde77828 moves an unused part. Under cuts, some still waited 29 s in run 5. The cap was never exceeded.
- **The 2 s for a computing task is met on one machine, and sometimes missed between machines.** After one machine fell silent, the slowest call took 1.8 to 3.4 s, with its own 0.3 s. It took 12 s when the cut moved every 2 to 3 s.
- **Per-worker objects added no long wait** after one machine's fault: the slowest round took 4.5 s. One took 23 s across several cuts in run 5, as did a batch.

Not tried: a real network file system, `tenure.output` and checkpoints in a folder under power loss, standby heads, shares, and killing a task for a higher priority.
