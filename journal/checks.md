# Runs of the independent check

Runs 2 to 12 were made by somebody who wrote none of the fixes. No run was repeated on the same code, and no judgement was loosened. `check.py` is judged against
[check/PROMISES.md](../check/PROMISES.md). [The first runs](#results-at-d808c23) are at the end. Most had 9 cores of a machine of 32 that was shared with builds and
other tests, and a build without link-time optimisation. The load is the whole machine's.

## `check/check.py`

| Run | Commit | Options | Load | Clean themes |
|---|---|---|---|---|
| 1 | 7190dbb2 | `--seed 2701` | | Not finished. `stalls` broke B1, U1, C2, C5, C30 and D1, once. |
| 2 | 5d608fb0 | `--seed 27012 --jobs 3`, before the check was extended | up to 48 | 8 of 12 |
| 3 | 5d608fb0 | `--seed 1 --theme programs sizes stalled_programs`, the first trial of the new themes | up to 48 | 1 of 3 |
| 4 | 059d5603 | `--seed 27013 --jobs 3` | up to 128 | 10 of 15 |
| 5 | 28155e9e | `--seed 27014 --jobs 3` | up to 132 | 8 of 15 |
| 6 | 2a85c3dc | `--seed 27015 --jobs 3`, after the fixes for P2, L8 and K1 to K4 | | 13 of 15 |
| 7 | 0b10be32 | `--seed 27021 --jobs 3` | 20 to 74 | 9 of 15 |
| 8 | 0b10be32 with the Python of 5b5249e4 | `--seed 27021 --theme stalls absences partitions --jobs 3`, the cases that showed K10, after its fix | 20 to 35 | 1 of 3 |
| 9 | a5a2cfdb merged with 9143da3d, the fix for K13 | `--seed 27022 --jobs 3`, with the check as it was saved, before it was extended | 9 to 26 | 11 of 12 |
| 10 | fb991783, which is 0ba92a8c with interrupted reads recorded | `--seed 27031 --jobs 3` | up to 82 | 12 of 15 |
| 11 | d5404bbb, after the fixes for K11, K14, K20, W9, W70, S14, S15 and H60 | `--seed 27041 --jobs 4`, on 10 cores | 22 to 52 | 14 of 15 |
| 12 | 9b470a40, after the later changes for K20, W23 and W40, and to a CPU that is kept for another job | `--seed 27051 --jobs 4`, on 12 cores that it shared with the fault scenarios | 5 to 39 | 14 of 15 |

The promises that each theme broke:

| Theme | Run 2 | Run 3 | Run 4 | Run 5 | Run 6 | Run 7 | Run 8 | Run 9 | Run 10 | Run 11 | Run 12 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `nodes` | clean |  | clean | clean | clean | clean |  | clean | clean | clean | clean |
| `head` | clean |  | clean | clean | clean | clean |  | clean | clean | clean | clean |
| `stalls` | B1, B10, U1, C2, C5, C30, D1 |  | B1, B10, U1, C2, C5, C16, C30, D1 | B10, D1 | B10, D1 | C4, C30 | clean | clean | clean | clean | clean |
| `absences` | B1, U1, U3, C2, C5, C11, C16, C30 |  | B1, B10, U1, C2, C5, C16, C30, D2 | B1, U1, C2, C5, C16, C30 | clean | B10, C4, C30, D2 | B10, D2 | clean | B10, D2 | clean | C28 |
| `owners` | clean |  | clean | clean | clean | clean |  | clean | clean | clean | clean |
| `sick` | clean |  | clean | clean | clean | clean |  | clean | clean | clean | clean |
| `partitions` | clean |  | clean | clean | clean | C4, C30, D4 | D4 | D4 | clean | clean | clean |
| `flapping` | clean |  | B1, U1, C2, C5, C16, C30, D1 | B1, U1, C2, C16, C30 | clean | B1, B2, U1, U3, C11 |  | clean | clean | clean | clean |
| `majority` | clean |  | clean | C7 | clean | C7 |  | clean | C7 | clean | clean |
| `singles` | B1, U1, C9 |  | B1, U1, C9 | B1, U1, C9 | B1, U1, C9 | clean |  | clean | clean | B1, U1, C9 | clean |
| `drains` | D8 |  | clean | clean | clean | clean |  | clean | clean | clean | clean |
| `everything` | clean |  | clean | D4 | clean | clean |  | clean | C7 | clean | clean |
| `programs` |  | clean | clean | clean | clean | B1, U1, C20 |  |  | clean | clean | clean |
| `stalled_programs` |  | B10, D1 | clean | clean | clean | clean |  |  | clean | clean | clean |
| `sizes` |  | B8 | B8 | B8 | clean | clean |  |  | clean | clean | clean |

**No read gave a wrong value in runs 2 to 12.** Each break of B1 and U1 was an error without a cause that the contract accepts, but for one gap in the record of run 7.

| Where | Cause |
|---|---|
| Run 1 | A task had read a silent driver's nested handle and raised `OwnerLostError`. It stayed stalled for over 10 s after the driver was back. a7eef53d fixed that for silences under 19 s. Longer ones were [K1](bugs/K1-exception-after-the-return.md). |
| `OwnerLostError` in `stalls`, `absences` and `flapping`, runs 2, 4 and 5 | [K2](bugs/K2-old-error-behind-a-cut.md), [K3](bugs/K3-old-verdicts.md) and, once in run 5, [K6](bugs/K6-read-of-another-tasks-thread.md). The one in run 5's `flapping` came 5 s after the lender's cut had healed, just after its reader's mute. It was not cut down. |
| B10, D1 and D2, runs 2 to 5 | P2: a driver that was muted or briefly cut off repeated finished work, up to 169 tasks in a run. |
| B10 and D1, run 6 | Two tasks ran again. Each returned handles, within about half a second of the start of its driver's silence. See [K7](bugs/K7-repeat-of-a-task-that-returns-handles.md). |
| C9 in `singles` | [L8](bugs/L8-innocent-tasks.md). In run 6 the task outlasted the four kills that were aimed at it. A later kill, of the node with the licence, then hit it too, and it failed. |
| B8 in `sizes` | [K4](bugs/K4-rebuild-fills-one-store.md). |
| D8, run 2 | A node exited with -15. SIGTERM came about 0.1 s after its process was started, before it had a handler or had joined. The schedule's 5 s of rest is skipped if a fault begins and ends between two of its turns. Nothing was lost, and the check is unchanged. |
| C7, run 5 | Two workers outlived their driver by 54 s. Most members had lost power with it, so the head gave no verdict until they were back. C30 forbids killing a worker before then, so the check's 30 s cannot be met there. |
| D4, run 5 | Eleven tasks waited 5.8 to 6.7 s beside an idle node, while the head was dead, another node had lost power and another job's driver was muted. **The cause was not found.** An attempt to cut it down did not show it, so it has no test. The record fits `NodeNotAllocated` in the guarantees: the idle node ran nothing from the head's death until its return, and the tasks ran on one that their job already had. |
| C4 and C30, run 7 | [K10](bugs/K10-marks-of-one-process.md). With its fix, and the same load, both held in run 8. |
| B10 and D2, runs 7 and 8 | One task in each ran again. It had returned another driver's handle while that driver was muted, and its own driver was then muted for 25 s. It fits [K20](bugs/K20-repeat-behind-two-silent-drivers.md). |
| D4, runs 7 to 9 | [K11](bugs/K11-partition-taken-for-overload.md). In run 9 three tasks waited for about 10 s, on a node that was cut off 2 s after a partition had healed. |
| `flapping`, run 7 | One read raised `ObjectFreedError`. Its `pickle.loads` had given up while first the owner and then the reader were silent. See [K13](bugs/K13-load-that-gives-up.md). |
| C7, run 7 | As in run 5. It is now [K12](bugs/K12-workers-of-a-driver-that-died-with-most.md). |
| `programs`, run 7 | One `get` of two handles has no answer in the record. It did not hang: its task was interrupted 20 s later, when its owner's node was declared dead, and `load.read` did not record a `KeyboardInterrupt`. It now does: see below. |
| B10 and D2, run 10 | One task ran again. It is [K20](bugs/K20-repeat-behind-two-silent-drivers.md). |
| C7 in `majority`, run 10 | [K12](bugs/K12-workers-of-a-driver-that-died-with-most.md). One worker outlived its driver by 69 s, the last 19 of them after most members were back. |
| C7 in `everything`, run 10 | One worker outlived its driver by 34 s. It is [K21](bugs/K21-driver-that-dies-with-no-head.md). |
| `singles`, run 11 | [L8](bugs/L8-innocent-tasks.md), as in run 6. The task outlasted the four kills that were aimed at it. It was then held back for 28 s, and began on the node with the licence, which was killed 4 s later. Five strikes are enough when five nodes are left (`can_spare_more` in `policy/strikes.rs`). That code has not changed since run 10. |
| C28 in `absences`, run 12 | The figure was current, and the memory was late: a driver still stored 24 MiB 34.7 s after the last reference had gone, and no longer at 35.5 s. That is past B3's 30 s, but the judge counts an excess in under three samples as C28. The driver owned the value, and was paused for 25 s of that time. The borrower was deaf for 25 s too. The value left about 4 s after the pause ended. It is [K22](bugs/K22-slack-after-a-return.md), which was fixed after this run. |

### Interrupted reads

Since fb991783, `load.read` records an interrupted `get`. The judge used to skip that outcome, so recording it alone would have excused any interrupt. It now requires
a cause: the reader's task or an ancestor was cancelled, or had lost its owner. B4's 10 s and the 60 s for a hang apply until the interrupt. Six forged records and three true ones show that.
No read was interrupted in runs 10 and 11, so the new rule excused nothing there. In run 12 it excused one, in `programs`, whose task's owner had lost power 6 s before. A second reader [tightened one of the causes](audit.md#later-changes-to-tests).

### Each promise in the last runs

Run 12 is the last of these tables. It and runs 11, 10 and 7 had all 15 themes. The other promises of the list are not judged by this check.

C7 held in runs 11 and 12, but K12 and K21 are still open. In `majority`, the dead driver's last worker ended after 18 and 20 s, inside the check's 30 s.
In `everything`, the head had no fault. C9 held in run 12, but L8 is still open too.

| Promise | Run 12 | Run 11 | Run 10 | Run 9 | Run 7 |
|---|---|---|---|---|---|
| B1 | held in 1,002,905 cases | **broken** in `singles` | held in 1,084,771 cases | held in 895,334 cases | **broken** in `flapping`, `programs` |
| B2 | held in 47,510 cases | held in 48,662 cases | held in 48,659 cases | held in 43,141 cases | **broken** in `flapping` |
| B3 | held in 3,169 cases | held in 3,169 cases | held in 3,041 cases | held in 2,676 cases | held in 2,712 cases |
| B4 | held in 944 cases | held in 1,132 cases | held in 997 cases | held in 1,443 cases | held in 832 cases |
| B5 | held in 1,045,441 cases | held in 1,074,548 cases | held in 1,139,543 cases | held in 942,034 cases | held in 1,030,980 cases |
| B6 | held in 2 cases | held in 2 cases | held in 2 cases | not judged | held in 2 cases |
| B7 | held in 121 cases | held in 121 cases | held in 121 cases | held in 40 cases | held in 121 cases |
| B8 | held in 2 cases | held in 2 cases | held in 2 cases | held in 1 case | held in 2 cases |
| B9 | held in 135 cases | held in 135 cases | held in 135 cases | held in 108 cases | held in 135 cases |
| B10 | held in 180,797 cases | held in 191,067 cases | **broken** in `absences` | held in 149,907 cases | **broken** in `absences` |
| B11 | held in 127 cases | held in 140 cases | held in 143 cases | not judged | held in 143 cases |
| U1 | held in 1,002,953 cases | **broken** in `singles` | held in 1,084,818 cases | held in 895,375 cases | **broken** in `flapping`, `programs` |
| U2 | held in 435 cases | held in 326 cases | held in 498 cases | held in 394 cases | held in 638 cases |
| U3 | held in 102,951 cases | held in 104,353 cases | held in 105,009 cases | held in 93,836 cases | **broken** in `flapping` |
| C1 | held in 316 cases | held in 432 cases | held in 375 cases | held in 527 cases | held in 358 cases |
| C2 | held in 7,544 cases | held in 7,625 cases | held in 7,714 cases | held in 6,978 cases | held in 7,311 cases |
| C4 | held in 559 cases | held in 700 cases | held in 929 cases | held in 514 cases | **broken** in `stalls`, `absences`, `partitions` |
| C5 | held in 15,125 cases | held in 14,995 cases | held in 17,608 cases | held in 11,619 cases | held in 11,601 cases |
| C6 | held in 481 cases | held in 593 cases | held in 541 cases | held in 374 cases | held in 381 cases |
| C7 | held in 44 cases | held in 62 cases | **broken** in `majority`, `everything` | held in 44 cases | **broken** in `majority` |
| C8 | held in 1,299 cases | held in 1,365 cases | held in 1,786 cases | held in 1,492 cases | held in 1,391 cases |
| C9 | held in 1 case | **broken** in `singles` | held in 1 case | held in 1 case | held in 1 case |
| C11 | held in 7,706 cases | held in 7,673 cases | held in 7,650 cases | held in 7,091 cases | **broken** in `flapping` |
| C12 | held in 9 cases | held in 21 cases | held in 30 cases | held in 27 cases | held in 32 cases |
| C13 | held in 8,174 cases | held in 8,652 cases | held in 8,532 cases | held in 6,032 cases | held in 8,071 cases |
| C14 | held in 622 cases | held in 410 cases | held in 552 cases | held in 536 cases | held in 623 cases |
| C15 | held in 3,906 cases | held in 4,227 cases | held in 4,299 cases | held in 3,485 cases | held in 4,063 cases |
| C16 | held in 916 cases | held in 888 cases | held in 1,102 cases | held in 819 cases | held in 808 cases |
| C17 | held in 210 cases | held in 210 cases | held in 210 cases | held in 206 cases | held in 198 cases |
| C18 | held in 90 cases | held in 90 cases | held in 90 cases | held in 72 cases | held in 90 cases |
| C20 | held in 12,132 cases | held in 15,229 cases | held in 12,980 cases | not judged | **broken** in `programs` |
| C21 | held in 24,300 cases | held in 30,479 cases | held in 26,052 cases | not judged | held in 25,366 cases |
| C28 | **broken** in `absences` | held in 3,034 cases | held in 2,906 cases | held in 2,568 cases | held in 2,577 cases |
| C30 | held in 503 cases | held in 630 cases | held in 597 cases | held in 389 cases | **broken** in `stalls`, `absences`, `partitions` |
| D1 | held in 32,398 cases | held in 29,647 cases | held in 35,962 cases | held in 25,676 cases | held in 29,015 cases |
| D2 | held in 3,453 cases | held in 4,841 cases | **broken** in `absences` | held in 3,665 cases | **broken** in `absences` |
| D3 | held in 77 cases | held in 87 cases | held in 100 cases | held in 72 cases | held in 92 cases |
| D4 | held in 156,066 cases | held in 160,502 cases | held in 167,449 cases | **broken** in `partitions` | **broken** in `partitions` |
| D5 | held in 41 cases | held in 40 cases | held in 36 cases | held in 39 cases | held in 47 cases |
| D6 | held in 172 cases | held in 155 cases | held in 270 cases | held in 236 cases | held in 209 cases |
| D8 | held in 32,255 cases | held in 39,269 cases | held in 37,918 cases | held in 37,146 cases | held in 31,504 cases |
| D9 | held in 631 cases | held in 795 cases | held in 532 cases | held in 643 cases | held in 364 cases |
| D10 | held in 25,602 cases | held in 26,743 cases | held in 29,776 cases | held in 21,251 cases | held in 26,098 cases |
| D29 | held in 358,230 cases | held in 368,030 cases | held in 395,192 cases | not judged | held in 357,149 cases |
| F1 | held in 909 cases | held in 910 cases | held in 897 cases | not judged | held in 898 cases |
| F2 | held in 2,772 cases | held in 2,954 cases | held in 2,855 cases | not judged | held in 2,856 cases |

## Two later runs

Each was made once, by somebody who wrote none of the fixes. Neither gave a wrong value.

| Commit | Seed | Broken |
|---|---|---|
| 906b4f6f | 27061 | B10 and D1 in `partitions`: [K23](bugs/K23-drivers-cut-off-together.md). All 40 fault scenarios passed on this seed. |
| 0cbed218 | 27071 | D29 in `partitions`: [K24](bugs/K24-read-in-a-background-thread.md). D4 in `everything`, 63 times: tasks waited about 9 s beside an idle node that had been sick until 7 s before, and that their job had excluded. Only two of the cases were read. That is [S20](bugs/S20-excluded-node-that-had-recovered.md). The judge is unchanged. |

## With etcd and failing disks

These were made by somebody who wrote none of the system, with the system of 69e2c57b, on 8 cores of a machine whose load was 30 to 80. No run gave a wrong value.

`check.py --seed 27101 --jobs 3`, as the check was at that commit: 14 of 15 themes were clean, with 720,223 cases of B1. `majority` broke C7: one worker outlived its driver by 70 s.
The head was in a minority for about 50 s of that, and gave the driver's verdict 19 s later. That is [K12](bugs/K12-workers-of-a-driver-that-died-with-most.md). K21, K23, K24 and the
wait beside a node that had been sick did not show, though that commit has no fix for them.

Then five themes were added. These are all of their runs but the one below that traces D21.

| Theme | Seed 27101 | 27102 | 27103 | 27104 | 27105 |
|---|---|---|---|---|---|
| `takeovers` | clean | clean | clean | clean | clean |
| `etcd_outages` | clean | clean | D21 | clean | clean |
| `disks` | clean | clean | clean | clean | clean |
| `owners_disks` | B1, B5, U1, U3, C16 | B1, B5, U1, U3, C16 | B1, B5, U1, U3, C11, C16 | B1, B5, U1, U3, C16 | |
| `heads_disk` | clean | | clean | clean | |

| Broken | Cause |
|---|---|
| U1 in `owners_disks`, once on seed 27101 | [K41](bugs/K41-put-on-a-read-only-disk.md). |
| The rest in `owners_disks` | [K40](bugs/K40-put-on-a-damaged-disk.md). |
| D21 | No `status` was recorded for 31 s after a pause of etcd had ended. The heads' logs show that one led after 1.7 s, and another 1 s after that one was killed. The second admitted a node and gave a verdict, until etcd was killed again 15 s after the pause. The check gives each `status` 3 s, and the three before the pause took 2.0 to 2.7 s, since other work was running on the same cores. So the later ones probably ran out of time. **That was not confirmed**, since the record did not yet have failed ones. The same faults were played once more, with less load and 30 s for each `status`, and it answered 1.7 s after that pause. The rule and its limit are unchanged. |

The judge has three new rules (D15, D16 and D21), and now holds every new leader to U2. It has one new excuse, for a fault that no earlier theme has: damage to a driver's disk may make
that driver's tasks run again. Ten forged records and three true ones show these. It gives the same findings as before on the 15 earlier records.

Two earlier themes were then run on seed 27106, to try the changed check. `head` was clean. `programs` broke B1, U1 and C20 with one interrupted read, and there **the judge is wrong**. The reader's
task was owned by a worker whose node was stopping, 30 s after SIGTERM. The read was interrupted at 107.73 s, and that worker was seen to be dead at 107.87 s. But the judge dates such a
worker's death by its node's exit, at 108.31 s, and allows 0.5 s. It is unchanged, since a correction would allow more and needs a second reader.

A second reader then removed that excuse ([audit.md](audit.md#later-changes-to-tests)), and replaced both rules. A third reader has reviewed those two replacements there, and tightened the first.

- **The interrupted read: the judge was wrong.** The node's log has it stopping 30.0 s after SIGTERM, before the interrupt. A worker that ends after those 30 s now counts as dead from its own end. One that ends
  earlier does not, since its node keeps its results. B4's 10 s start from the earlier time too. There are three new forged records, and the record of seed 27106 is clean.
- **D21: the check was wrong, and that record cannot show whether the system was too.** The rule allows 10 s, but each `status` was killed after 3 s. A head that has just begun to lead may itself take 3 s to answer.
  In that run a `status` took 2 to 2.7 s with a steady leader. Only three or four can have been asked while a head led in the gap, each soon after a takeover or a node's fault. A `status` now runs on for up to 10 s, and its answer counts
  for this rule alone. The limit is the same, and there are two new forged records. Seed 27103 was played again beside two builds, and was clean: a `status` answered within 5 s of that pause.

## All twenty themes, and the fault scenarios, on seed 27111

Each was run once at a3c2594e, side by side, by somebody who wrote none of the fixes. No judge was changed. They shared 32 cores with other work, at a load of 31 to 119, and the build had no link-time
optimisation. Later commits were not checked, among them the reviews of the fixes to scheduling and to verdicts.

With `--jobs 3`, all 40 fault scenarios passed.

`check.py --seed 27111 --jobs 4`: 18 of 20 themes were clean, and **no read gave a wrong value**. All 49 promises were exercised, and 43 held in every theme. The judge caught its 92 forged records.
26 provisional errors were not judged, since their readers died before they could read again.

| Broken | Cause |
|---|---|
| B1, B5, U1, U3 and C16 in `owners_disks` | [K40](bugs/K40-put-on-a-damaged-disk.md). 150 reads raised `ObjectLostError`: 126 of `put` values, and 24 of tasks that took one and so never ran. Each value belonged to one of the two drivers whose spill files had been truncated or corrupted. Full, read-only and erased disks caused no error. |
| B10 in `head`, twice | [K50](bugs/K50-repeat-after-a-stall.md), which is new. Before any fault, a node stalled for over 1.2 s, and two tasks that had returned there ran again. The load was about 90, but why the node stalled was not found. |

| Held | Cases |
|---|---|
| B | B2: 63,113; B3: 3,056; B4: 1,170; B6: 2; B7: 121; B8: 2; B9: 180; B11: 228 |
| U | U2: 2,987 |
| C | C1: 345; C2: 11,023; C4: 730; C5: 14,222; C6: 598; C7: 34; C8: 2,385; C9: 1; C11: 11,340; C12: 323; C13: 11,625; C14: 702; C15: 5,121; C17: 261; C18: 120; C20: 24,479; C21: 49,136; C28: 2,876; C30: 549 |
| D | D1: 27,119; D2: 4,273; D3: 116; D4: 197,750; D5: 134; D6: 199; D8: 26,043; D9: 807; D10: 25,182; D15: 720; D16: 1,653; D21: 16; D29: 452,998 |
| F | F1: 1,307; F2: 5,068 |

## The same on seed 27121

Each was run once at 3849a908, which has those reviews, side by side, by somebody who wrote none of the fixes. Both finished. The checker changed no judge. Since a3c2594e, one rule had been narrowed (5072d4a0).
They had 32 cores, at a load of 3 to 34, and the build had no link-time optimisation.

With `--jobs 3`, all 40 fault scenarios passed.

`check.py --seed 27121 --jobs 5`: 19 of 20 themes were clean, and **no read gave a wrong value**. All 49 promises were exercised, and 44 held in every theme. The judge caught its 93 forged records.
21 provisional errors were not judged, since their readers died before they could read again. No new bug was found. K50 did not show at this lower load, but it has not been fixed.

| Broken | Cause |
|---|---|
| B1, B5, U1, U3 and C16 in `owners_disks` | [K40](bugs/K40-put-on-a-damaged-disk.md). 134 reads raised `ObjectLostError`: 127 of `put` values, and 7 of tasks that took one and so never ran. Each value belonged to one of the two drivers whose spill files had been truncated or corrupted, and each error came after that damage. Full, read-only and erased disks caused no error. |

| Held | Cases |
|---|---|
| B | B2: 68,142; B3: 3,603; B4: 1,902; B6: 2; B7: 121; B8: 2; B9: 180; B10: 244,963; B11: 242 |
| U | U2: 3,362 |
| C | C1: 489; C2: 11,297; C4: 815; C5: 14,029; C6: 879; C7: 32; C8: 2,653; C9: 1; C11: 11,601; C12: 333; C13: 13,669; C14: 844; C15: 6,560; C17: 283; C18: 120; C20: 29,023; C21: 58,134; C28: 3,423; C30: 610 |
| D | D1: 30,541; D2: 5,169; D3: 113; D4: 229,409; D5: 130; D6: 218; D8: 36,434; D9: 885; D10: 32,406; D15: 1,076; D16: 1,653; D21: 16; D29: 506,444 |
| F | F1: 1,273; F2: 5,292 |

## The fault scenarios

They are kept outside this repository. With seed 27012, at 5d608fb0 and a load of 18 to 62, 39 of 40 passed. `link_drops_large_packets` failed, with two
reads of 48 timed out (H17). After its fix, at 2a85c3dc and with seed 27015, it passed in 5.8 s. The other 39 were not run again.

With seed 27021, at 0b10be32 and a load of 27 to 74, all 40 passed.

With seed 27031 and `--jobs 3`, at fb991783 and a load of 32 to 55, all 40 passed.

With seed 27041 and `--jobs 3`, at d5404bbb, on 6 cores and at a load of 22 to 52, all 40 passed.

With seed 27051 and `--jobs 3`, at 9b470a40, beside run 12 and at a load of 5 to 39, all 40 passed.

## `acceptance/audit_all.py --seed 2701200`

At 5d608fb0, with a load of 16 to 62, 5 runs of 12 passed. The next section has the run after the fixes.

| Run | Result |
|---|---|
| `chaos.py`, twice; `audit_jobs.py` with `blocks`, `poison` and `stalls` | Passed. |
| `audit.py`, also with `--crowd` and `--standbys` | Failed, with 21 findings. Each was a worker's provisional error for its own silent or dead driver's handle, which C30 requires. The judge was older than C30. Its replacement (19dcfb3f) was reviewed by somebody who did not write it. |
| `audit_jobs.py` with `churn` and `cut` | Failed: three finished tasks ran again, on a node whose cut had just healed. That is [K5](bugs/K5-attempts-that-a-cut-held-up.md), which can leave a file short. |
| `audit_jobs.py` with `sickness` | Failed: a task took 32 s, against a limit of 30. It had hung, and was started again after 30 s. Most others took 25 to 28 s. That is a cost of [W1](bugs/W1-racing-backups.md). |
| `audit_jobs.py` with `everything` | Failed: three jobs finished nothing for up to 18 s, and 16 tasks took over 30 s. The head was cut off for 40 s. For most of the standstill, the only node in reach was sick, since those that had restarted could not join. The judge has no excuse for that. |

## `acceptance/audit_all.py --seed 2702100 --at-once 2`

At 0b10be32, with a load of 14 to 74, 7 runs of 12 passed. No read gave a wrong value.

| Run | Result |
|---|---|
| `chaos.py`, twice; `audit.py --crowd`; `audit_jobs.py` with `blocks`, `poison`, `cut` and `stalls` | Passed. |
| `audit.py --standbys` | Failed: two names that a muted driver had loaded were freed. That is [K13](bugs/K13-load-that-gives-up.md). |
| `audit.py` | Failed: K13 again, once. Also, a worker whose node had been muted for 8 s got a provisional error for another driver's handle. C30 allows that, but the judge excuses it only in a driver. The judge is unchanged. |
| `audit_jobs.py` with `everything` | Failed: six reads raised `OwnerLostError`, and 15 finished tasks ran again. Those that were traced are [K14](bugs/K14-verdict-that-nobody-heard.md). A hung task was started again after 33 s, against a limit of 30. |
| `audit_jobs.py` with `churn` | Failed: a task began on a node whose cut had just healed, 4 s after it had returned elsewhere. Its worker had been started as the cut began, so it is probably [W70](bugs/W70-running-attempt-behind-a-cut.md). That was not confirmed. A hung task was started again after 31 s. |
| `audit_jobs.py` with `sickness` | Failed: a hung task was started again after 34 s, and its job finished nothing for 10 s. These three late restarts, at a load of 20 to 35, are [S21](bugs/S21-late-restart-of-a-hung-task.md). |

## `acceptance/audit_all.py --seed 2703100 --at-once 2`

At fb991783, with a load of 31 to 69, 10 runs of 12 passed. No read gave a wrong value. No judge was changed.

| Run | Result |
|---|---|
| `chaos.py`, twice; `audit.py` with `--crowd` and `--standbys`; `audit_jobs.py` with `blocks`, `churn`, `poison`, `sickness`, `cut` and `stalls` | Passed. |
| `audit.py` | Failed: four reads of pending tasks raised a provisional `OwnerLostError`. Each task needed a value of another driver, which had been cut off for 8 s or more with no head. C30 and `check.py` allow that, but this judge excuses such a cut only for a read of that driver's own handle. The run did not read the four again. In a cut-down case, both kinds of task read right after the cut, still with no head. |
| `audit_jobs.py` with `everything` | Failed, with four findings, all while the head was cut off. One job finished nothing for 13 s: poison tasks had killed the last node in reach, and those that had restarted could not join. Another finished nothing for 11 s: its driver came back from a cut just as the head's next one began, and every node that it knew had been replaced. Two tasks with large inputs took 38 and 39 s, against a limit of 30. Their job ran almost nothing for the first 14 s of that, while three healthy nodes worked for other jobs, and had no node for the last 10 s. **Why it got so small a share was not traced**, and it has no test. |

## The long checks of the core

These ran on 6 cores, which they shared with each other, and were built without link-time optimisation. The first three were built at 252ccaf8, before the change that [K20's review](bugs/K20-repeat-behind-two-silent-drivers.md#review) made.

| Check | Result |
|---|---|
| `make fuzz-core HOSTILE_SEEDS=2000` | Passed: 5,466,066 hostile inputs, and no panic. |
| `tenure-sim run --from 4000 --seeds 20000` | Two failed: 20849, which was known, and 5846, which is new. Both are under [S13](bugs/S13-more-seeds-that-fail.md). No value was wrong. |
| 8 of the 25 lines of `make model-check` | Passed, with 38 million states: `results` and `third-party`, each with `worker,haste` and `crash,haste`; `name` with `crash,haste` and `worker,worker`; `suspect` with `silence` and `suspicion,crash`. |
| Its other lines | **No result.** Four were stopped unfinished for lack of time: `arguments` and `value` with `worker,haste`, `results` with `silence`, and `name` with `crash,crash`. The other 13 and the planted bugs were not run. |
| `make test-sim`, after that change | All 4,000 seeds passed. |

Later runs:

| Check | Commit | Result |
|---|---|---|
| `make demo`, in a fresh clone | 69e2c57b | Passed: the answer equals the serial run's. |
| `make fuzz FUZZ_SECONDS=300` | 69e2c57b | All 18 decoders passed. Some messages have gained fields since. |
| `tenure-sim run --seeds 8000` | 55b8aa4a | Two failed, each with a wait and no wrong value: 4544 (K34) and 7924 (K35). |

The model check and the planted bugs were next run [at 26446a94](#the-planted-bugs-and-the-model-check-at-26446a94).

## The check and the audit at 26446a94

Each was run once, by somebody who wrote none of the fixes. No judge was changed. Other work loaded the rest of the machine's 32 cores, and the build had no link-time optimisation.
The fault scenarios were not run.

`check.py --seed 27201 --jobs 2`, on 4 cores and at a load of 4 to 64: 18 of 20 themes were clean, and **no read gave a wrong value**. All 49 promises were exercised, and 43 held in every theme.
The judge caught its 93 forged records. 15 provisional errors were not judged, since their readers died before they could read again.

| Broken | Cause |
|---|---|
| B1, B5, U1, U3 and C16 in `owners_disks` | [K40](bugs/K40-put-on-a-damaged-disk.md). 109 reads raised `ObjectLostError`: 104 of `put` values, and 5 of tasks that took one and so never ran. Each belonged to one of the two drivers whose spill files had been truncated or corrupted, and came after that damage. |
| D4 in `takeovers`, twice | Two tasks waited 5.8 and 8.9 s, from 8 s after the last fault had ended. Each was the first task of a new worker, and one of those workers was on the node that the judge took for idle. Going by their process ids, both were forked between 117.1 and 120.7 s, and the tasks were submitted at 116.9 and 117.3 s. The next theme's cluster was starting on the same four cores just then. They were about 95% busy, workers run at a lower priority, and `tenure status` took 4 to 5 s. That fits `TaskAwaitsWorker` in the guarantees, which the judge cannot see. **The logs do not confirm it**, since they do not say when a worker starts. The theme was not run again. |

| Held | Cases |
|---|---|
| B | B2: 55,653; B3: 2,407; B4: 1,083; B6: 2; B7: 121; B8: 2; B9: 180; B10: 179,134; B11: 200 |
| U | U2: 2,192 |
| C | C1: 403; C2: 9,942; C4: 526; C5: 12,089; C6: 358; C7: 30; C8: 1,862; C9: 1; C11: 10,364; C12: 174; C13: 10,422; C14: 582; C15: 4,883; C17: 242; C18: 120; C20: 16,629; C21: 33,448; C28: 2,227; C30: 401 |
| D | D1: 24,329; D2: 4,356; D3: 105; D5: 130; D6: 142; D8: 27,079; D9: 577; D10: 18,891; D15: 657; D16: 1,474; D21: 12; D29: 393,926 |
| F | F1: 1,070; F2: 4,657 |

`acceptance/audit_all.py --seed 2720100 --at-once 1`, on 3 cores and at a load of 35 to 130: 11 runs of 12 passed, in 23 minutes. No read gave a wrong value.

| Run | Result |
|---|---|
| `chaos.py`, twice; `audit.py`, also with `--crowd` and `--standbys`; `audit_jobs.py` with `everything`, `churn`, `poison`, `sickness`, `cut` and `stalls` | Passed. |
| `audit_jobs.py` with `blocks` | Failed: one `tenure status` of 96 took 2.02 s, against a limit of 2. It began before any fault, while the run's cores were 98% busy. The time includes the start of the command, which takes 0.6 s of CPU, and the five before it took 0.6 to 1.6 s. The record does not say how much of it was the head's. The limit is unchanged, and the run was not repeated. |

## The planted bugs and the model check at 26446a94

These had one or two cores, beside the runs above.

**`plant.py` itself was not run**, but for `text`. It builds the core once for each of the 134 bugs, which takes about four minutes of a core each time. So all of them were built into one copy of the core, each behind a switch
that is read as the program starts, and were turned on one at a time. The changes, cases, seeds and scenarios were those of `bugs.toml`.
With its default of 20,000 seeds, `plant.py simulator` would then have refused to start, since seed 7924 failed with nothing planted (K35). `--seeds 4000` avoided that.

| Of 134, in the simulator | Result |
|---|---|
| 85 | Found by the case that each names. |
| 35 | Found by a seed: 34 by seed 680, and "A dead owner's covers end at once" by seed 2251. |
| 7 | Name no case, and were not found in 150 seeds, but a scripted case finds each. More seeds were not tried, but for 100 on one. |
| 2 | **Did not compile**, which `plant.py text` cannot see, and would have stopped `plant.py simulator`: "what silent nodes hold stays in memory" and "a job does not grow without a head". Both are mended, and their cases find them. |
| 5 | **Were missed**, and are now found: see below. |

| Missed | Why | Now |
|---|---|---|
| A head counts its own pause as the nodes' silence | Not found in 600 seeds, or by three cases about a paused head. It used to take 2 seeds. | A new case pauses a node for a little longer than the head. |
| Arrears: a head counts silence while it is behind | Its case has 20 nodes, and passes without the rule. | A new case has two nodes. |
| A silent driver: other jobs wait for its verdict | Its case allows 8.5 s, and a reader now gives up by itself after 8. | A new case allows 7 s. |
| Sick nodes: a silent node is preferred for ever | Two rules ask whether a node is long silent, and the case passes without the one that was planted. | The bug now removes both. **No case is known that needs the one in `Drawbacks` alone**: 36 variants of this one took the same time without it. |
| A worker that claims nothing is given more work | The case passes as long as the worker is seen to be frozen. | The bug now removes that too. **No case is known that needs `unclaimed_for` alone**: 6 variants took the same time without it. |

The model found all ten bugs that name a scenario, each within 134 s of one core. A first try of the slowest was stopped after 60 s.

Ten of the 25 lines of `make model-check` ran to their end, each on one core, and no property was broken.

| Scenario | Faults | States | Seconds | GB |
|---|---|---|---|---|
| `name` | `crash,haste` | 3,289,745 | 78 | 0.7 |
| `name` | `worker,worker` | 1,822,676 | 39 | 0.4 |
| `name` | `crash,crash` | 4,916,467 | 227 | 1.5 |
| `results` | `worker,haste` | 4,549,190 | 84 | 1.7 |
| `results` | `crash,haste` | 5,952,482 | 156 | 2.6 |
| `third-party` | `worker,haste` | 7,862,838 | 161 | 1.8 |
| `third-party` | `crash,haste` | 6,365,609 | 158 | 1.3 |
| `suspect` | `silence` | 3,510,169 | 73 | 0.9 |
| `suspect` | `suspicion,crash` | 4,591,422 | 196 | 1.6 |
| `nested` | `worker,haste` | 5,455,128 | 110 | 1.5 |

**The other 15 have no result.** Three were stopped unfinished: `round-trip` with `worker,haste` (twice: after 300 s on one core, and 170 s on three, at 4 GB), `nested` with `crash,haste` (170 s on three, at 3 GB),
and `arguments` with `worker,haste` (under two minutes). Twelve were not begun. The ten have 24 times the states of [the first table](model-check.md#states-explored). At that ratio the rest have about 540 million,
and need about four hours of a core, and 25 to 55 GB for the largest.

## The check and the fault scenarios on seed 27211

Each was run once at f95bedef, side by side, by somebody who wrote none of the fixes. No judge was changed. They shared 8 cores, which were over 90% busy. Other work loaded the machine too, to a load of 32 to 136.
The build had no link-time optimisation, and the installed package had no valid bytecode, so each new Python process compiled it again.

`check.py --seed 27211 --jobs 3`: 18 of 20 themes were clean, and **no read gave a wrong value**. All 49 promises were exercised, and 43 held in every theme. The judge caught its 93 forged records.
35 provisional errors were not judged, since their readers died before they could read again. No new bug was found.

| Broken | Cause |
|---|---|
| B1, B5, U1, U3 and C16 in `owners_disks` | [K40](bugs/K40-put-on-a-damaged-disk.md). 100 reads raised `ObjectLostError`: 81 of `put` values, and 19 of tasks that took one and so never ran. Each belonged to one of the two drivers whose spill files had been truncated or corrupted, and came after that damage. |
| C7 in `majority`, once | [K12](bugs/K12-workers-of-a-driver-that-died-with-most.md). A driver lost power with four of six nodes, and one worker outlived it by 55 s. The head's log has it hearing too few members until they were back, and ending the driver 4 s later. |

| Held | Cases |
|---|---|
| B | B2: 57,988; B3: 1,742; B4: 1,424; B6: 2; B7: 121; B8: 2; B9: 180; B10: 172,665; B11: 195 |
| U | U2: 1,875 |
| C | C1: 430; C2: 10,693; C4: 735; C5: 12,484; C6: 620; C8: 1,719; C9: 1; C11: 11,204; C12: 24; C13: 9,240; C14: 800; C15: 3,691; C17: 262; C18: 120; C20: 14,396; C21: 28,999; C28: 1,562; C30: 422 |
| D | D1: 25,419; D2: 3,785; D3: 110; D4: 162,820; D5: 129; D6: 136; D8: 21,649; D9: 786; D10: 13,069; D15: 1,106; D16: 1,511; D21: 15; D29: 370,756 |
| F | F1: 1,195; F2: 4,589 |

With `--jobs 2`, 39 of the 40 fault scenarios passed. **`thousands_of_drivers` failed**, with no verdict after its 400 s, so it did not judge whether the head and nodes grow. It passed when it was run once more, alone, with the same seed at b55e7803.

Nothing had hung. 1,257 of its 2,000 drivers had ended, and they came faster as the load fell: from 1 to 8 a second. It is meant to run alone, but the check ran on its cores for all but the last 45 s.
The missing bytecode also doubled each driver's cost. 80 of the same drivers, 8 at once on those cores, were timed twice in each way:

| Code | CPU for each driver | Drivers a second |
|---|---|---|
| f95bedef, as it was installed | 0.57 and 0.59 s | 7.0 and 7.4 |
| f95bedef, with bytecode | 0.28 and 0.30 s | 9.1 and 9.7 |
| 26446a94, with bytecode, in another build | 0.24 and 0.28 s | 11.2 and 13.0 |

The scenario needs about 6 a second. The machine was too busy to say whether the gap between the last two rows is real.

## The check and the audit at b55e7803

Each was run once, by people who wrote none of the fixes. No judge was changed. In both runs of the check all 49 promises were exercised, and the judge caught its 93 forged records.

`check.py --seed 27221 --jobs 10`, on an idle machine: 18 of 20 themes were clean, and 43 promises held in every theme. 18 provisional errors were not judged, since their readers died first.
Both causes were confirmed from the records.

| Broken | Cause |
|---|---|
| B1, B5, U1, U3 and C16 in `owners_disks` | [K40](bugs/K40-put-on-a-damaged-disk.md). 85 errors: 77 reads of `put` values, and 8 of tasks. |
| C7 in `majority`, once | [K12](bugs/K12-workers-of-a-driver-that-died-with-most.md). A worker outlived its driver by 56 s. |

`check.py --seed 27301 --jobs 3`, on 9 cores of a machine with a load of about 40: 15 of 20 themes were clean, and 40 promises held in every theme. 33 provisional errors were not judged.

| Broken | Cause |
|---|---|
| B1, B5, U1, U3 and C16 in `owners_disks` | [K40](bugs/K40-put-on-a-damaged-disk.md). 123 reads raised `ObjectLostError`: 95 of `put` values, and 28 of tasks that took one. Each belonged to one of the two drivers whose disks had been damaged, and came after that damage. |
| C7 in `majority`, once | [K12](bugs/K12-workers-of-a-driver-that-died-with-most.md). A worker outlived its driver by 57 s. The head heard too few members until they were back, and ended the driver 6 s later. |
| C7 in `everything`, twice | The cause of [K21](bugs/K21-driver-that-dies-with-no-head.md), whose description was widened. The driver lost power, and the head was muted and then paused. Its verdict came 17 s after it woke, and two workers outlived the driver by 70 s. |
| B10 and D1 in `partitions`, 9 times | A new bug, K90, which was fixed afterwards. A driver and the head were cut off together for 7 s, and nine finished tasks ran again. |
| D4 in `sick`, 60 times | K91. Tasks waited for 5.9 to 7.0 s while the head was cut off. That this is the exception `NodeNotAllocated` is inferred. |

`audit_all.py --seed 27301 --at-once 3`, on the same cores: 9 of 12 passed.

| Failed | Cause |
|---|---|
| `audit_jobs.py --theme=sickness --seed=27310` | One task waited for 48 s while its job ran 60 tasks a second. The simulator then showed [K96](bugs/K96-sliver-of-a-node.md), which was fixed afterwards, but for jobs with long tasks. That it was the cause here is inferred. |
| `audit.py --crowd --seed=27302` and `audit.py --seed=27305` | [K95](bugs/K95-audit-and-pending-tasks.md), a gap in the audit's judge. Six reads of pending tasks got a provisional `OwnerLostError`, which C30 allows. Those tasks were not read again after the cut. |

## The fault scenarios and the check on seed 27311

Each was run once at fd43c985, one after the other, by somebody who wrote none of the fixes. No judge was changed. They had a release build and 6 cores of a machine with a load of 34 to 55.

`faults/run.py --seed 27311 --jobs 2` took 10 minutes, and **all 40 scenarios passed**. In `thousands_of_drivers`, 1,500 drivers added 6 MiB and 6 descriptors to the head and nodes.

The check was the original one, with twelve themes, and not the one in `check/`. It lacks the eight later themes, `owners_disks` among them, and judges 39 promises rather than 49.
`check.py --seed 27311 --jobs 3` took 9.5 minutes. **All 12 themes were clean**, and all 39 promises were exercised and held: B1 in 842,209 cases, but B8 and C9 in one each.
The judge caught its 52 forged records. 17 provisional errors were not judged, since their readers died first.

Neither run shows that a known issue is gone: a seed fixes the choice of faults, but not their timing.

## The same on seed 27331

Each was run once at 284792d2, one after the other, by somebody who wrote none of the fixes. No judge was changed. They had 6 cores, shared with other checks, of a machine with a load of 7 to 42.

`faults/run.py --seed 27331 --jobs 2` took 10 minutes, and **all 40 scenarios passed**. In `thousands_of_drivers`, 1,500 drivers added 5 MiB and 6 descriptors to the head and nodes.

The check was again the original one, with twelve themes. `check.py --seed 27331 --jobs 3` took 10 minutes. **11 themes were clean, and `majority` broke C7 once.**
The other 38 promises were exercised and held: B1 in 885,849 cases, but B8 and C9 in one each. The judge caught its 52 forged records. 33 provisional errors were not judged, since their readers died first.

The failure is [K12](bugs/K12-workers-of-a-driver-that-died-with-most.md), which is open. A driver lost power with four of six nodes, and one worker outlived it by 69 s.
The head's log has it hearing too few members until they were back, after 50 s. It declared the four old nodes gone 4 s later, and the driver dead for silence 19 s later, which ended the worker.
Run 10 had the same times. The worker's last task had ended 8 s after the power cut, with a provisional `OwnerLostError`.

## The check at 284792d2

Each was run once, by somebody who wrote none of the fixes. No judge was changed. Other work loaded the machine's 32 cores, to a load of 28 to 65, and the build had no link-time optimisation.
The fault scenarios and the rest of the audit were not among these runs.

`check.py --seed 27321 --jobs 3`, on 10 cores: 17 of 20 themes were clean, and **no read gave a wrong value**. All 49 promises were exercised, and 42 held in every theme. The judge caught its 93 forged records.
24 provisional errors were not judged, since their readers died before they could read again. No new bug was found. All three causes were confirmed from the records.

| Broken | Cause |
|---|---|
| B1, B5, U1, U3 and C16 in `owners_disks` | [K40](bugs/K40-put-on-a-damaged-disk.md). 74 reads raised `ObjectLostError`: 68 of `put` values, and 6 of tasks that took one and so never ran. Each belonged to one of the two drivers whose spill files had been truncated or corrupted, and came after that damage. |
| B1, U1 and C9 in `singles`, once | [L8](bugs/L8-innocent-tasks.md), as in runs 6 and 11. The task outlasted the four kills that were aimed at it. It began again 25 s after the fourth, on the node with the licence, which was killed 4.6 s later. Its `NodeCrashedError` names five nodes. `policy/strikes.rs` and `owner/poison.rs` have not changed since b55e7803. |
| C7 in `majority`, once | [K12](bugs/K12-workers-of-a-driver-that-died-with-most.md). A driver lost power with four of six nodes, and one worker outlived it by 69 s, as in run 10. The head's log has it hearing too few members until they were back, and declaring the driver dead 19 s later. |

| Held | Cases |
|---|---|
| B | B2: 63,181; B3: 3,269; B4: 1,105; B6: 2; B7: 121; B8: 2; B9: 180; B10: 264,115; B11: 248 |
| U | U2: 3,160 |
| C | C1: 428; C2: 10,968; C4: 923; C5: 15,330; C6: 839; C8: 2,200; C11: 10,959; C12: 531; C13: 13,328; C14: 705; C15: 6,007; C17: 271; C18: 120; C20: 32,188; C21: 64,454; C28: 3,089; C30: 654 |
| D | D1: 28,834; D2: 4,112; D3: 115; D4: 217,431; D5: 122; D6: 178; D8: 44,286; D9: 850; D10: 33,535; D15: 1,463; D16: 1,710; D21: 12; D29: 508,356 |
| F | F1: 1,336; F2: 5,600 |

K21, K50 and K91 to K93 did not show, but they have not been fixed.

The cases that first showed two bugs were run again after their fixes, on 6 other cores. A seed does not fix the timing, so one clean run does not show that a bug is gone.

| Run | Result |
|---|---|
| `check.py --theme partitions --seed 27301`, for [K90](bugs/K90-driver-cut-off-with-the-head.md) | Clean. The head and a driver were again cut off together for 7 s. B10 held in 8,416 cases, and D1 in 3,830. |
| `audit_jobs.py --theme=sickness --seed=27310`, for [K96](bugs/K96-sliver-of-a-node.md) | Passed, but narrowly. The slowest of 2,880 tasks with large inputs took 27 s, where one had taken 48 s, and the limit is 30. Why it took that long is not known, since a run that passes keeps no record. |

## The model check, the fuzzers and the planted bugs at fd43c985

Somebody who wrote none of the fixes ran these in 45 minutes, at idle priority beside other work, with about 14 threads and 60 GB. The builds had no link-time optimisation.
The later change to the allocator, f2212180, was in none of them.

**19 of the 25 lines of `make model-check` ran to their end**, with 376 million states, and no property was broken.
The checker searches breadth first, and its queue soon used up the memory. So the later lines ran with `spawn_dfs` in place of `spawn_bfs`, a change that is not committed.
`name` with `worker,worker` ran both ways, and had the same numbers of states and transitions.

| Scenario | Faults | Order | States | CPU seconds | GB |
|---|---|---|---|---|---|
| `arguments` | `worker,haste` | breadth | 21,482,944 | 442 | 5.0 |
| `value` | `worker,haste` | depth | 30,883,326 | 375 | 3.0 |
| `input` | `worker,haste` | breadth | 21,088,485 | 418 | 5.6 |
| `third-party` | `worker,haste` | depth | 7,862,838 | 82 | 0.9 |
| `results` | `worker,haste` | depth | 4,549,190 | 51 | 1.1 |
| `nested` | `worker,haste` | depth | 5,455,128 | 61 | 1.0 |
| `round-trip` | `worker,haste` | breadth | 17,643,063 | 387 | 4.6 |
| `third-party` | `crash,haste` | depth | 6,365,609 | 103 | 0.8 |
| `results` | `crash,haste` | depth | 5,952,482 | 102 | 2.0 |
| `nested` | `crash,haste` | breadth | 11,309,189 | 299 | 3.2 |
| `round-trip` | `crash,haste` | depth | 67,022,277 | 760 | 3.6 |
| `name` | `crash,haste` | breadth | 3,289,745 | 83 | 0.7 |
| `results` | `silence` | depth | 51,408,541 | 722 | 2.9 |
| `nested` | `silence` | depth | 97,958,428 | 1,602 | 4.0 |
| `suspect` | `silence` | depth | 3,510,169 | 43 | 0.3 |
| `suspect` | `suspicion,crash` | depth | 4,665,032 | 135 | 1.0 |
| `name` | `crash,crash` | breadth | 4,916,467 | 224 | 1.5 |
| `name` | `worker,crash` | breadth | 9,075,819 | 283 | 2.1 |
| `name` | `worker,worker` | breadth | 1,822,676 | 43 | 0.5 |

**The other 6 have no result.** Each was begun, and was stopped for lack of time or memory. A run reports only at its end, so how far they got is not known. The table has the longest try of each.

| Scenario | Faults | Order | Stopped after, CPU seconds | GB |
|---|---|---|---|---|
| `arguments` | `crash,haste` | depth | 1,682 | 6.5 |
| `value` | `crash,haste` | depth | 2,014 | under 7.5 |
| `input` | `crash,haste` | depth | 982 | 5.3 |
| `third-party` | `silence` | depth | 2,569 | 4.9 |
| `four-roles` | `worker,haste` | breadth | 7,023 | 36.9 |
| `four-roles` | `crash,haste` | depth | 2,041 | 1.9 |

The estimate of four core-hours for all 25, made at 26446a94, was too low.

**The fuzzers found nothing.** All 18 ran for 120 s each, with the limits of `fuzz/run.sh`, but three at a time: 43 million inputs in all.
The test of `make fuzz-core` passed on seeds 0 to 999, of its default 20,000: 2,738,213 hostile inputs, and no panic.

**`plant.py` itself was not run.** All 134 bugs were again built into one copy of the core, each behind a switch that is read as the program starts. All compiled, and `bugs.toml` was not changed.
The model found all ten that name a scenario, each within 158 s on one core.

| Of 134, in the simulator | Result |
|---|---|
| 91 | Found by the case that each names. |
| 35 | Found by a seed: 33 by seed 680, "A dead owner's covers end at once" by seed 2251, and "Memory: a kill by the kernel is taken for a crash" by seed 2590. |
| 7 | Name no case, and were not found in 1,000 seeds (4,000 for one), but a scripted case finds each. |
| 1 | **Missed: "Poison: an isolated attempt shares its node".** The 37 `poison::` cases that it names passed, and so did 1,000 seeds. The other cases of `tests/cases` passed too, but for the case of S32 below. A case was written for it afterwards, `no_other_task_starts_on_a_node_while_an_isolated_attempt_runs_there`, which fails with the bug planted and passes without. |

That bug was found at 26446a94. Why it no longer is was not looked into. Until the new case, none was known that needs this rule.

Every case that found a bug passed with nothing planted. The case of S32, `a_result_does_not_wait_long_for_an_attempt_on_a_node_that_talks_but_cannot_hear`, is expected to panic, and did not, with or without a planted bug.
It was rewritten afterwards, in a4597903.

## A search for silent wrong answers

Somebody who wrote none of the code wrote 182 small programs, starting at 69e2c57b. Some are neighbours of W1 to W14: seeds, closures, class attributes, registries,
enums, dataclasses, initializers and files. The rest use NumPy, SciPy, pandas, Polars, Arrow, scikit-learn, joblib, Dask, statsmodels, Numba, pydantic, attrs, SymPy, xarray,
QuantLib, mpmath, DuckDB and others as an analyst would. 12 were written to try the fixes for W164 and W168.

Each ran in one process, and then as tasks, on an Executor, on joblib or on Dask: 113 on all four. If a pool differed from one process, it was compared with
the standard one. 22 also ran with their node killed and their results rebuilt. Besides those, 96 objects of libraries went to a task and an Executor, and back.

| | Found |
|---|---|
| Wrong answers, fixed | [W160](bugs/W160-keys-of-a-scripts-class.md), [W161](bugs/W161-members-of-enums-in-a-pool.md), [W162](bugs/W162-classes-registered-twice.md), [W165](bugs/W165-shape-changed-in-place.md), [W167](bugs/W167-normal-distribution.md), and most of [W164](bugs/W164-variables-of-an-earlier-put.md) |
| Errors in sound programs, fixed | [W163](bugs/W163-singletons-in-a-pool.md), [W166](bugs/W166-new-types.md), and most of [W168](bugs/W168-globals-named-in-a-string.md) |
| Wrong answers, open | [W169](bugs/W169-surroundings-of-the-driver.md), [W170](bugs/W170-caches-and-registered-classes.md), [W171](bugs/W171-globals-are-copies.md). Tasks also missed the driver's decimal context and `numpy.seterr`: see [W112](bugs/W112-what-a-child-misses.md) |
| Errors and slow calls, open | [W172](bugs/W172-classes-that-a-worker-refuses.md), [W173](bugs/W173-large-globals-of-an-executor.md) |
| More cases of [W5g](bugs/W5g-changes-that-are-not-seen.md) | Changes in place to a module's Polars frame, xarray, NetworkX graph, calendar of `holidays`, `ContextVar` or `threading.local`. QuantLib's evaluation date, Dask's configuration and `logging.basicConfig`. A pandas accessor or method that the script adds, which raises |
| Differences that the guide describes | A script's global generator repeats its draws in each worker and each remote function. A module that makes a `uuid4` as it is imported has another in each worker. The methods of a task's result have that task's globals. An argument's arrays are read-only, so SciPy's `gaussian_kde` and `qmc.Sobol` raise if they are one |
| Refused as unpicklable | A script's global `ContextVar`, `WeakValueDictionary`, registry of Pint, `mpmath.mp`, or function under `cachetools.cached` |
| Harmless in most programs | A nested class's `__qualname__` loses its outer name. An Executor lists `__subclasses__()` in another order. NumPy's own pickle drops a hard mask and the byte order of dates |

Killing a node showed no wrong answer that the same program did not give without it. The search did not dry up: its last batch of 18 still found W167.

## A second search, with the programs of a risk team

Somebody who wrote none of the fixes wrote 98 new programs at 947ec4a4. They are small, and most have a script and modules of their own: settings from `argparse`, INI and YAML files,
singletons, plugins, backtests, bumps and stresses, and NumPy, SciPy, pandas, Polars, Arrow, scikit-learn and Dask. The nodes could not see the driver's files.

85 map a function over some items. Each ran in one process, as tasks, on an Executor, on joblib and on Dask, and once more in one of those ways with its node killed.
The other 13 use handles, pools or Dask's collections directly, and ran with and without a node killed. If a pool differed from one process, it was compared with the standard one.
That matters for joblib, which in most of these programs misses the script's changes to modules, just as loky does.

| Programs | Result |
|---|---|
| 71 | Agreed in every way, all 13 of the second kind among them. In one, joblib and loky both raised `KeyError`, for different keys |
| 6 | Met a known issue: [W5g](bugs/W5g-changes-that-are-not-seen.md) twice (a `ContextVar`, and SQLite's database in memory), [W112](bugs/W112-what-a-child-misses.md) (`warnings.filterwarnings`), [W42](bugs/W42-left-to-the-worker.md), [W170](bugs/W170-caches-and-registered-classes.md), [W171](bugs/W171-globals-are-copies.md) |
| 2 | Differed from one process and from a forked pool, as any new process does: a module's `datetime.now()` at import, and the order of a set of strings |
| 18 | Gave a new wrong answer: [W240](bugs/W240-large-books.md) (2, of which one is fixed), [W241](bugs/W241-state-of-a-metaclass.md) (2), [W242](bugs/W242-modules-that-only-tasks-import.md) (3), [W243](bugs/W243-variables-that-no-code-names.md) (4), [W244](bugs/W244-shared-objects-with-a-lock.md) (3), [W245](bugs/W245-curve-that-trades-share.md), [W246](bugs/W246-members-of-a-modules-enum.md), [W248](bugs/W248-factory-of-a-defaultdict.md), [W249](bugs/W249-key-deleted-beside-a-lock.md) |
| 1 | Met a new error: [W247](bugs/W247-mocks-in-a-pool.md) |

Killing a node showed no wrong answer that the same program did not give without it. **Every new bug needs state in one of the program's own modules that has changed since its import.** Programs that passed their state as arguments met none of them.

The counts are no estimate of how often a real program goes wrong. The first 52 programs were written without reading the runtime's code, and five of them met a new bug. The other 46 were written after those findings and after reading it,
and are all about state in modules: 14 met one. The search did not dry up, since its last 18 programs still found two bugs. The new bugs were not compared with earlier versions.

14 more programs tried the fixes to W240 and W241, and are not counted. `tests/test_risk_programs.py` keeps five of the programs that agreed, and each new bug.

## A third search, near the first 14 wrong answers

Somebody who wrote none of the fixes wrote 69 new programs at 45281a8c, as neighbours of W1 to W14: seeds and libraries' generators, closures and class attributes between runs,
initializers, pools, tasks that write files, data files and old checkouts. They use NumPy, SciPy, pandas, Polars, Arrow, scikit-learn, joblib, Dask, SQLite and YAML. The nodes could not see the driver's files.

Each ran three times: with a loop, `ProcessPoolExecutor`, loky or Dask's process scheduler (forked); on one node of 2 CPUs; and with that node killed and replaced. A program ran only in the ways that it was written for.
Tasks lost their node after their first batch, whose results were then rebuilt. Programs with pools alone lost it at a random time before they ended, which may have been before their first call. Numbers were compared to nine digits.

| Programs | Result |
|---|---|
| 64 | Agreed, with and without the kill |
| 3 | Differed from Dask's process scheduler: [W330](bugs/W330-graphs-that-share-workers.md). One of them was written to try its fix |
| 2 | Read a package's old data file: [W331](bugs/W331-data-that-the-script-rewrites.md) |

Killing the node changed no answer. The five gave the same answers before the latest batch of fixes, and were not run at d808c23. A fix was tried for each bug, and neither was kept at the time. That of W330 has since been taken.

The first 64 programs were written after reading the README's known issues, with no aim of meeting them, and before reading the runtime's code. Three of them differed. The last five followed up on those.
The search found two bugs, so it did not dry up. `tests/test_neighbours.py` keeps short forms of four programs that agreed, and both bugs.

## New seeds, with and without doubted results

Somebody who wrote none of the change ran these at f8587943, and again after the two mends of [its review](doubted-results.md#review).

| `tenure-sim run` | Before the mends | After |
|---|---|---|
| `--from 700000 --seeds 4000` | 700183, 702825 and 703417 fail | The same |
| `--doubts --from 710000 --seeds 4000` | All pass | All pass |

In 700183 (`NoStarvation`), a task that was suspected of crashing nodes waits beside a node with room. In the other two (`ErrorsHaveCause`), four nodes crash under
one task, as in [L8](bugs/L8-innocent-tasks.md). The first two fail at e9aff426 too, and 703417 passes there.

## The check, the audit, the fault scenarios and new seeds at 862436bb

Each was run once, by somebody who wrote none of the changes. No judge was changed. They shared 15 cores of a machine with a load of 22 to 78. **No read gave a wrong value.** "Before" is 94359da6.

| Run | Seed | Result |
|---|---|---|
| `check.py`: `owners_disks` | 39411, 39412 | B1, B5, U1, U3 and C16, from [K40](bugs/K40-put-on-a-damaged-disk.md). 124 and 130 reads raised `ObjectLostError`, each for a damaged driver's `put` or a task that took one. |
| `absences`, `stalls`, `partitions`, `stalled_programs` | 39411 | C4 and C30, 5, 12, 5 and 1 times (1). |
| `drains`, `disks`, `everything`, `nodes`, `sizes`, `owners`, `programs`, `takeovers`, `majority`, `head`, `flapping`, `singles`, `sick`, `heads_disk`, `etcd_outages` | 39411 | Clean. |
| `audit.py` | 39413 | Failed, with 158 findings: 155 of (2) and 3 of (3). |
| `audit.py --standbys` | 39414 | Failed, with 68 findings, all of (2). |
| `faults/run.py --jobs 2` | 39415 | 38 of 40 passed. `poison_task` and `task_stalls_its_machine` had no outcome in 60 s, after five nodes each (4). |
| `tenure-sim run --seeds 10000` | From 9410000 | 9415664 is [L8](bugs/L8-innocent-tasks.md), and fails before too. 9415076 (`NoNeedlessRebuild`) passes before. A node rebuilds for a killed worker's table as its driver returns from a pause of 90 s, and the cause was not found. |
| `tenure-sim run --seeds 4000 --doubts` | From 9430000 | 9432206 loses a result (5), before too. 9431023 (`NoStarvation`) passes before. A returned result waits 29 s for other attempts, which looks like [S32](bugs/S32-result-waits-for-an-idle-attempt.md). |

1. **A gap in the check's load.** The global `planned` in `load.py` now reaches workers. If their driver has planned a later read of a handle, they plan none, and the judge misses it. Every worker that
   planned none had such a driver. `absences` was clean before, on that seed. So was one run of `stalls` with a copy of the load that has the process id in that key: C30 held in 235 cases.
2. **A gap in the audit's judge, which any seed will show.** Since c365ef27 a task's error has the base `_Unregistered`, which `_error` takes for its class. The records were judged again without that name, and only (3) was left.
3. **Probably a gap in that judge too.** A worker's value was read, right, 11 to 13 s after its fork server was killed, and was lost with its node. Its job had cancelled tasks just before. That the worker had been
   retired and its table inherited ([R18](bugs/R18-interrupted-worker.md)) is inferred.
4. **A regression.** Both failed again in a second run, beside one of the earlier build, which passed both of its runs with four nodes. The call now starts a new worker, which spends a second importing pandas and SciPy for modules
   that it does not use. So its attempts are not `SUDDEN`, and it gets up to eight nodes, with holds between them. Both pass with `SCENARIO_MODULES=sick_machines`, which leaves those imports out.
   That they come from a patch to the scenarios' registry (a296f873) is inferred. Why the node's idle worker is not used was not found.
5. **A new loss.** A doubted result had copies on its owner's disk and on a paused node. That node got its verdict while the disk was failing for 10.7 s. The owner checked its copy, got two I/O errors in a millisecond, and dropped it:
   `on_failed_check` waits out an outage only for a copy that `is_kept`. The rebuild differed, and the read raised `NondeterministicTaskError`.

Since then, the load has the process id in that key (1), and that base is called `TaskErrorBase`, so the judge is unchanged (2). Seed 9432206 passes, with the mend on [R120](bugs/R120-last-copy-in-reach.md)'s page (5).
Neither the check nor the audit has been run again. (3) is untraced, and (4) is open under [R41](bugs/R41-routes-to-a-modules-setting.md).

## The check, the audit, the fault scenarios and new seeds at ecb877d5

These are all the runs, by somebody who wrote none of the changes. No judge was changed. They shared 16 cores of a machine with a load of 27 to 120. **On real processes, no read gave a wrong value, or an error that its judge does not allow.** "Before" is 2abdb65e.

| Run | Seed | Result |
|---|---|---|
| `check.py --jobs 5`: `owners_disks` and 17 more of the 20 themes | 51877 | Clean. B1 held in 754,691 cases in all 20. |
| `partitions` | 51877 | D4, 4 times (1). |
| `partitions`, before | 51877, 51880 | D4, 25 times. Clean. |
| `majority`, twice | 51877 | C7, once in each: a worker outlived its driver by 57 and 55 s. It is [K12](bugs/K12-workers-of-a-driver-that-died-with-most.md). |
| `majority`, before | 51877 | Clean, but C7 was not exercised. |
| `audit.py` | 51878 | No findings in 6,930 reads and 64 faults. |
| `faults/run.py --jobs 3` | 51879 | All 40 passed. |
| `tenure-sim run --seeds 20000` | From 9510000 | **9 failed.** Five of them pass before. |
| `tenure-sim run --seeds 20000 --doubts` | From 9540000 | **7 failed.** Two of them pass before. |

Only the 16 failing seeds were run before, so seeds that fail there alone were not counted. Seeds above 9540000 need `--doubts`.

| Seeds | Broke | Before | What is known |
|---|---|---|---|
| 9513177, 9517984, 9521046, 9526861, 9549079, 9551737 | `NoStarvation` | Pass | **A regression, from the fix for [R112](bugs/R112-second-attempt-that-raises.md)** (2). |
| 9522331 | `NoStarvation` | Passes | It fails from e9619a34, which added mirrors. An attempt returned, its output was freed at once, and the task counted as ready for 5 s. The cause was not found. |
| 9512500 | `NeverFreedWhileHeld` | Fails | A driver that was cut off from the head is declared dead. A process on another node gets a handle to its value 0.1 ms after that node hears so, and its loan is refused. Not traced further. |
| 9522393 | `Progress` | Fails | Ten nodes crash in silence, one by one, and the head still withholds its verdicts at 200 s. A `get` waits for one of them until the run ends at 241 s. The guarantees allow those verdicts 5 minutes. |
| 9520952, 9548770 | `ErrorsHaveCause` | Fail | Four nodes crash under one task, as in [L8](bugs/L8-innocent-tasks.md). |
| 9511916, 9549346 | `ErrorsHaveCause` | Fail | A task's last try was not kept for another node. Not traced. |
| 9544411, 9559304 | `Reclaimed` | Fail | A value is still held 30 s after its last reference went. Not traced. |
| 9555014 | `NoNeedlessRebuild` | Fails | Not traced. |

1. The tasks waited for 12 to 19 s, until the fifth cut healed. That began 2 s after the fourth had ended, so it is probably what is left of [K11](bugs/K11-partition-taken-for-overload.md). That is inferred.
2. Five fail from 998f0c79, and 9521046 from 0bfe997b. In each the task asks another attempt to stop if it has stalled, and waits for it beside a node with room. Five do so after an attempt has raised.
   R112's page describes that wait, but the simulator has no exemption for it. So about one new seed in 7,000 now fails for it.

[The review of the mirrors' share](bugs/K40-put-on-a-damaged-disk.md#review-of-the-share) found a loss that none of these runs did. Its mend came after them, and the 16 seeds fail with it as without.

## Four of those seeds, traced

| Seed | Cause |
|---|---|
| 9512500 | **The oracle was wrong, and nothing was lost.** The driver released the value at 1.85 s, with no borrower. Another job loaded its *name* at 6.49 s, and a name keeps nothing alive. The head had restarted from a folder that lacked that driver, so its verdict had the head's own term. The oracle compared terms, and took it for a verdict on a node that was already dead. It now compares numbers, and so also checks that such a verdict is fair. The seed is in `cases/seeds.rs`. |
| 9511916 | The oracle wants the last try kept for a node that had drained and left 33 s earlier, while there was no head to give a verdict. The tries ran on its successor, on the same machine. |
| 9544411 | A task that has the value as an argument has timed out three times, and keeps its last try for a node that has crashed, as its warning says. The check at rest does not count that task as a reference. |
| 9555014 | A driver is declared dead while it is paused. A node's full disk refuses a value of one of that job's killed workers, which is rebuilt when the driver is back. The oracle allows that only if the owner's own node had the verdict. That the value was dropped then is inferred. |

The last three look like gaps in the oracle, and still fail, since to close them would loosen it. The 40,000 seeds above were run again with the fixes to R77, R78, R112 and R124. The same ones fail, but for 9512500.

## The check, the audit, the fault scenarios, the soak and new seeds at 5caa5537

These are all the runs, by somebody who wrote none of the changes. No judge was changed. They shared 20 cores of a machine with a load of 32 to 109. **No read gave a wrong value, and no result was found lost.** "Before" is db4d1e7c.

| Run | Seed | Result |
|---|---|---|
| `check.py --jobs 5`: 18 of the 20 themes | 62741 | Clean. B1 held in 871,682 cases in all 20. |
| `programs` | 62741 | **B10 and F2, once** (1). |
| `sick` | 62741 | **D4, twice** (2). |
| Those two, before | 62741 | Clean. A seed does not fix the timing, so one run does not show a regression, or rule one out. |
| `audit.py` | 62742 | **Failed, with 11 findings** in 3,906 reads (3). |
| `audit.py`, before | 62742 | Failed, with 35 findings of the same kind. |
| `faults/run.py --jobs 3` | 62743 | All 40 passed. |
| `tests/soak.py --seconds 600` | | Passed. |
| `tenure-sim run --seeds 10000` | From 9610000 | **2 failed.** Both fail before. |
| `tenure-sim run --seeds 10000 --doubts` | From 9640000 | **6 failed.** All fail before. |

1. A task wrote its file and returned 0.4 s before its node went deaf for 5 s. The driver read the value when that ended, and a rebuild on a new worker opened the file again 0.6 s later. The file ended whole.
   That fits [K50](bugs/K50-repeat-after-a-stall.md): a rebuild that has been sent [is not called off](bugs/R77-unwanted-rebuilds.md).
2. Two tasks waited 7.5 s, while the head was cut off and one of their job's three nodes was sick. The job had run nothing on the idle node for over 10 s. That this is `NodeNotAllocated` is inferred.
3. **A gap in the audit's judge.** Each is a provisional `OwnerLostError`, for a pending task that needed a value of a driver that had been cut off for over 8 s with no head. The guarantees allow that (`GaveUpWithoutHead`), but
   `may_give_up` excuses only a read of that driver's own handles. None of the seven tasks was read after the cut, so the record does not show that they recovered.

Only the eight failing seeds were run before. Those above 9640000 need `--doubts`.

| Seeds | Broke | What is known |
|---|---|---|
| 9614066 | `Progress` | **The core spins**, for two million steps, while the driver's node is cut off. A profile shows `locate`, `on_located`, `fail` and `stalling::show`, and the trace has no message for them, so it is probably between that node's own tables. The cause was not found. |
| 9640958 | `ErrorsHaveCause` | A rebuild differed on another platform, and a read had a provisional `UnlikePlatform`. The node that made the value was draining, and the oracle wants it declared dead. |
| 9642964 | `NoFalseDeath` | A worker was killed as its task first submitted, while another attempt was still fetching. That it was a backup, which `allows_submit` kills, is inferred. |
| 9649359 | `ErrorsHaveCause` | Four nodes crash under one task, as in [L8](bugs/L8-innocent-tasks.md). |
| 9610166 | `NoNeedlessRebuild` | A node rebuilds for a killed worker's table as a driver returns from a pause and a verdict, much as in 9415076. Not traced further. |
| 9641843, 9646936, 9648464 | `NoStarvation` | Waits of 5 to 13 s. Not traced. |

## Where promises conflict

- **B1 and U1 against B4.** A reader cannot tell a silent owner from a dead one, so after 10 s one of them must give. C4 and C30 choose B4. The check
  allows `OwnerLostError` from a live owner only if a fault kept it from that reader for 4 s or more, and counts those cases. Then either the owner is a worker
  and is made dead, or the same process must read the same handle right after the fault has healed. An error with no such read breaks C4 and C30.
- **B4 against D1.** A driver that is cut off cannot know whether its worker died, nor a worker whether its silent driver did. C30 meets both promises: the read
  fails in time, but provisionally, so no handle and no finished work is lost. The price is that a blocked `get` does not ride out the cut, and that an
  attempt which was shown the error runs again.
- **B4 against C5.** A read of a pending task may fail provisionally while the owner of a value that it needs is silent. The task stays pending until a head
  decides, which for a driver takes over 15 s. But a driver that hears no node at all gets no such error on its own handles.
- **B3 against D2 and B2.** A silent driver may be dead (free in 30 s) or alive (keep). Moving its results to disk meets all three, so the check counts only shared memory.
- **U1 against B4 and C4.** A handle that a task made dies with that task's node, and with a job's workers after 19 s of its driver's silence. That
  costs an answer, but the owner really is dead, so the check allows it.
- **U1 and C8 against C9.** Four nodes that die under an innocent task look like a guilty task. The check holds the system to U1.
- **U1 and B1 against D14 and D19**, which fail reads once the only suitable node has been away for 15 s or 5 minutes. The check holds it to U1.
- **U2 against operating.md**, which says that a head with an empty folder may give an incomplete status for 3 s. The check holds it to U2.
- **U3 against guarantees.md**, by which a damaged disk loses a `put` whose second copy is still on its way, or has found no room.
- **C8 against D6.** The contract lets four crashes on one sick node fail a task, and the documents do not. The check judges each apart.

## Results at d808c23

`check.py --seed 21 22`: all twelve themes, once on each seed. That was 24 runs, 695,000 runs of tasks, 549,000 reads and 481 faults.
**No value was wrong. Twelve promises were broken.** Seven runs were clean: `nodes`, `head` and `drains` on both seeds, and `flapping-22`.

| Broken | What happened | Runs | Known |
|---|---|---|---|
| B1, U1, U3, C11 | A name that was loaded while its driver was silent reads as `OwnerLostError` for ever, though the driver is back. | `stalls` 21 22, `absences` 21, `partitions` 21 22, `everything` 21 | Yes |
| B1, U1, U3, C11 | The same when the owner was back before the load, and only the reader was behind. | earlier: `absences` 1 | **New**: `tests/membership/test_absent_members.py` |
| B1, U1, U3, C11 | One `OwnerLostError` from a driver that had been silent for 1 s, just after a cut of the head. | `flapping` 21 | **New**, and not cut down |
| B1, U1, U3, C4, D1 | With no head to give a verdict, a driver gets `OwnerLostError` for its own live worker, which is never made dead. | `sick` 21 22, `partitions` 21 22, `everything` 21 22, `flapping` 21 | Yes |
| B1, U1, C9 | An innocent task gets `NodeCrashedError` after four nodes die under it. | `singles` 21 22 | Yes |
| B4 | A driver that is cut off learns of its worker's death after 13 to 19 s. | `owners` 21 22, `absences` 21 22 | Yes |
| B4 | A worker's read of its dead driver's handle is never answered. The worker is killed after 19 to 27 s. | `owners` 21 22, `everything` 22 | Yes |
| B4, C7 | After most members die, a dead driver's workers live on for 56 to 69 s. In earlier runs their reads, and a `pickle.loads`, hung as long. | `majority` 21 22 | Yes |
| B10, D1 | A muted driver computes finished tasks again, 72 after one mute of 5 s, and costly chains from their first step. | `stalls` 21 22 | Yes, as "a few" |
| B10, D1 | So does one that is cut off for 2 s while any other member is silent. | earlier: `stalls` 4 | **New**: `tests/membership/test_absent_members.py` |
| D4 | In a partition, a task waited 7.3 s beside an idle node. | `partitions` 22 | Yes |
| D6 | Tasks spend every try on a sick node, while the head is cut off and the healthy nodes stall. | `sick` 21 22 | Yes |
| D2 | Finished results are computed again after a mute of just over 15 s. | earlier: `stalls` 1 2 | Yes |
| C28 | `status` shows a member's figures from before a cut, long after it. | earlier: `stalls` 1 | **New**: `tests/membership/test_absent_members.py` |

The judge was corrected after these runs (C30). That reclassifies the fourth row, "With no head to give a verdict": such an error is provisional, and right if a later read is.
Those runs made no later read, so they prove neither. On seed 31, which makes it, every such error in `sick` and `partitions` was followed by a right read.

**Held on seeds 21 and 22:** B2, B3, B5, B7, B8, B9, U2, C1, C2, C5, C6, C8, C12 to C18, C28, D2, D3, D5, D8, D9, D10. So 14 are broken in all,
counting D2 and C28 from the earlier runs. B8 rests on two cases, and C12 on twenty. B3 was judged only where `status` could see the store, so not
while there was no head. The 46 promises that the judge does not name were **not checked on their own**.

"Earlier" are 62 runs made while the check was being written, judged again by the final judge. They broke no other promise. The judge was wrong five times in
them, and each correction allows more than before:

| Run | What the judge wrongly reported |
|---|---|
| `majority` 1, 2 | B3, from the last figures of members that had died but had no verdict yet. |
| `stalls` 1 | B3, from one stale sample. An excess must now last three samples, and a shorter one breaks C28. |
| `nodes` 3 | B5, for a task whose input had timed out, because a paused attempt at that input returned later. |
| `absences` 4 | D2, for a rebuild after the only borrower had been declared dead, which B3 requires. |
| three trial runs | C6, for a worker whose node had been declared dead just before it made the handle. |

**With the corrected judge,** `check.py --seed 4107` (all twelve themes, once) broke 13 of the 39: B1, B4, B10, U1, U3, C2, C4, C5, C9, C11, C16, C30 and D1.
Six themes were clean. That is the run to compare with.
