# Progress

This is the end of the third of four stages after b2aa64cc. It redesigned the owner's path, made the unchanged case native, closed rows, and built much of the platform.
[The second stage's page](progress-of-the-testers.md) has the lists that this one worked from. Kinds, verdicts and reviews are model-labelled.

**Only issue 93 is resolved, by the second stage's table. Losses and wrong answers are still open, and almost every goal for speed is missed.**
The second stage was refused for one test, so its work comes with this one. Half of this stage went to speed while those rows were open, since issue 93 allows that and the last stage starts no redesign.

| Kind | At b2aa64cc | At b8741519 | Now |
|---|---|---|---|
| Lost data | 25 | 5 | 4 |
| Wrong answers | 56 | 19 | 11 |
| Security | 2 | 2 | 2 |
| Crashes and hangs | 10 | 9 | 9 |
| Errors in a sound program | 50 | 67 | 63 |
| Waits and leaks | 55 | 67 | 72 |

- **Right answers:** resume-51, known-38, nights-53, nights-55, names-51, names-52, desk-52 and desk-57. So has resume-53, where runs of b2aa64cc were refused.
- **Proofs that a second reader accepted:** known-36, attempts-4 and seeds-3. **nights-54 left only as a side effect that is repeated.** b2aa64cc did better there, and the patch that would match it still awaits a decision.
- **New rows:** saved-72, which is what is left of known-38, and caller-71 and worker-74, which are older bugs.
- **Still open:** the losses known-6, resume-52, nights-51 and twins-51, and the wrong answers known-25, known-26, callers-8, ledger-41, ledger-42, draws-2, resume-42 and nights-52.
- **Found and mended within the stage:** a finalizer's change reached later tasks, the files of tasks beside a submitted script under `~/.cache` were lost, and a kept descriptor read a damaged file after its repair.

**One design was taken out again.** [Taking the caller's by-products](by-products.md) let many more ordinary programs run. Its tester found 7 silent wrong answers in 16 programs, and 3 more in 24 after a mend. All had been errors before.

## Speed

Unless a row says otherwise, each figure is the median of three alternating runs against b8741519. The journal's pages have the ranges.

| | Before | Now | Goal |
|---|---|---|---|
| [The main job on 192 real cores](where-the-time-goes-with-stretches.md), against 68729a50, on busy hosts | 39 s | 29.5 s | |
| Its share of the limit there, in one run with a fault | | 0.52 | 0.88 |
| The owner's loop there, for each call | 33 µs | 15 µs, and 11 in its links' threads | 5 µs |
| Empty tasks a second, with four workers | 94,000 | 151,000 | 400,000 |
| An actor's calls a second | 50,000 | 138,000 | 250,000 |
| In a container, beside a package: a call in its caller, and in its worker | 599 and 608 µs | 317 and 259 µs | 50 and 100 µs |
| In a container, beside 80 MB: a call in its caller | 6,287 µs | 238 µs | |
| The first result beside that package | 4.8 s | 3.9 s | Ray's 3.4 s |
| A lone call on four idle cores of a busy host | 429 µs | 175 µs | |
| A small job's slowest 1% beside a full fleet | 5.3 s | 0.10 s | 0.25 s, **met** |
| A shuffle, and the main job, at 20% silent losses a minute, against a calm run | 2.55 and 1.04 times | the same | 1.5 and 1.15 |
| A nested call in a job's first chains | 11 ms | 12 ms | 4 ms |
| 1,000 nodes on one machine: flat tasks, and chains | 0.97 and 0.76 | the same | 0.9 |
| A resume past 50,000 names | | 15.2 to 17.2 s | 12 s |

| The round, on 32 cores: the median and the range of three runs | b2aa64cc | 1fb54e83 | Goal |
|---|---|---|---|
| The main job's share of its limit, with a node killed | 0.856 (0.833 to 0.857) | 0.874 (0.869 to 0.879) | 0.94 |
| The same with 0.2 ms steps | 0.424 (0.423 to 0.445) | 0.479 (0.470 to 0.485) | 0.65 |
| Empty tasks a second, in thousands | 91 (86 to 102) | 118 (113 to 146) | 400 |
| A lone call, in µs | 156 (145 to 216) | 132 (129 to 153) | |

The host was busier during the runs of b2aa64cc, which flatters the new code. 113c2480 was not timed.

**The main job was not run on 1,000 or 2,000 cores.** The hosts took up to 44% of the driver's machine, and the 408 core-hours that are left pay for one such run. That is kept for the last commit.
[A whole fleet was replaced under a nested job](a-fleet-replaced.md) on real machines, and all 229 books were right.

## What landed

| Issue | Landed | Not done |
|---|---|---|
| 83 | seeds-3's proof, and two stricter checks in the oracle | 100,000 clean seeds, six model checks, and every failing seed below |
| 84 | Loggers, queues and estimators are undone. `adopt` handles checkouts and used connections. | Seven wrong answers, most false errors, the goal for lines, and the times against Ray |
| 85 | Version 5, and ten rows | Three losses, four wrong answers, resume-43, and the goal for lines |
| 86 | Two racy tests are mended. | 15 minutes, three runs in a row, and one harness |
| 87 | Stretches, bundles, the index of busy nodes, threads for links, the native caller and worker, the check in a container, and counts in CI | Every goal of its table, shards, the scans in `Node::tick`, large values, and `breadth.py` against Ray |
| 88 | Small jobs, no scan of `/proc`, one rule for replicas, and the run on machines | twins-51 and three goals. [Reusing finished children](finished-children.md), as the issue words it, would lose files. |
| 89 | Paging and billing, identity, scaling, and the mismatches | The Helm chart, upgrades and NAT. systemd, Kubernetes, and certificates on several machines were never run. |
| 90 | [Standing in for Ray](standing-in-for-ray.md), [reloads](reloads.md), `tenure profile`, finding a program's cluster, and a cell's lines | Modin, the timeline's new events, placement groups and detached actors |

## Checks

**No full run of CI passed.** The host took up to 60% of the machine's CPU time.

The first run, on 2cf83b4a, took 47 minutes. 13,274 cases passed, and there were 18 failures, from these seven causes. All are mended.

| Failure | Cause |
|---|---|
| Six errors in collecting | Two test files had one name. |
| Seven cases of `test_one_process` | The runtime's own wake-ups counted as an import's write. |
| `moved_next_door` | The by-products, which are out again |
| A module that draws at its import was preloaded. | A new hook on NumPy's seeding |
| `no_message_panics_a_node_or_a_head` | An overflow in the stretches' code |
| `a_drain_moves_an_actor` | A driver withdrew its call if a move took over 8 s. |
| `a_lane_hangs_up_on_a_large_download` | A race in the test |

The second run was on 1fb54e83. Lint, 1,020 Rust tests, 4,000 seeds, the 34 scenarios, the chaos run, Python 3.12 to 3.14, and the tests that run alone or in their own process all passed.
The soak timed out in its main Python stage. That stage could not have ended in time, so it was stopped after 1,140 passes, and run again in two parts with the most changed folders first.
In those, 8,686 cases passed, and two timed out. About 1,200 short cases did not run. One of the two is in the table of changed tests below.
**`kept_results_outlive_a_pause_of_their_driver_for_30_s_though_disks_are_slow` is not traced, and may be a regression.** It passed in run 1 in 75 s. In run 2 a read before its fault passed 60 s. Four more tries on the otherwise idle machine had not ended when we stopped them, after 95 to 130 s. It is unchanged. Trace it first: 8abc220e is the only change to copies between the runs.
Only that test, the soak's thread and documents have changed since 1fb54e83. The soak's new workload passed three times, which does not show that the timeout of its old one had no cause in this stage.

| Tried by somebody else | Result |
|---|---|
| Stretches | About 3,700 reads were right, most under kills, pauses and drains. **One run, with cancels and driver pauses of up to 24 s, left stores that were not empty after 45 s.** That is not traced (waves-74). |
| The recorded check, seed 8801, six themes, at a load of 100 to 200 | It had no wrong value, but **every theme had a finding**: waits of up to 27 s, two drains that exited with 1, and two time limits. None is traced. Its judge now allows the one overbooked task, and the records were not judged again. |
| The worker's fast path | 76 kinds of change in tasks, and 11 in each of three kinds of actor, gave what b8741519 gives, or better. |
| The check in a container | A random program found no miss. Reading found one, which is mended. It ran under a seccomp filter, and never in Docker. |
| Saved runs | Of the last tester's 249 programs, 11 differed silently. One is mended, and the rest are open rows. Of 13 new nights, 11 matched and two were rightly refused. |
| Certificates and scaling, from the manual | A user could not kill another's job, take an account, drain or join as a node, also from a task or a submitted script. A revoked user's job ended in about a second. Two nodes were started and left. |

**Nobody else ran** bundles, the links' threads, the new rules of placement, overbooking, the rule for replicas, reloads, loggers, paging, or the features for Ray. Most of those had a second reader, and the last two had none.

These seeds still fail, and none shows a loss or a wrong value. Plain: 65008736, 42001129, 51031834 and 51020115. With `--generators`: 2601 and 51030099. With `--actors`: 52001673 and 52001740. Those were last run on b8741519. The row waves-71 has five new ones.

## What got worse

- **The code grew again.** `python/tenure` has 58,361 lines, from 55,500, and `crates/core` 67,005, from 62,880. The task model has 33,976 against a goal of 25,189, and `_resume` with `_worker` 9,928 against 6,296.
  Stretches did not replace followers. The worker's fast path repeats the Python steps, and the two are kept equal by hand. There are two ways to find written pages.
- **The links' threads do not clearly win,** and raise the driver's CPU by half or more. Revert 3760f05a if the run at full size shows no gain.
- A replay of 2,000 nodes with 100 calls each went from 22 to 64 µs a call with stretches, on a loaded machine. A driver's first call took 1.68 s and not 1.42 in one series, and 1.1 and not 1.8 in an earlier one. Neither is traced.
- **New regressions:** waves-72, where overbooking can make a neighbour pass a tight time limit; loops-72, a driver's needless wake-ups; and saved-71, 50 µs for each task beside large data files. resume-55 and exits-42 now recompute more.
- `tenure adopt` gives a package with over 100 differing variables one `local` line, which can drop a setting with no error. That has no row or test.
- Most new tests were not seen to fail first. The variants of the saved runs' format were not tried. Three failures in a run of `tests/rebuilds` and `tests/scheduling` at a load of over 100 were lost unnamed.

## Tests that went or changed

| Test | Change |
|---|---|
| `does_not_pay_for_a_slow_import_twice`, for which the last stage was refused | Its neighbour's tasks take 0.5 s and not 5 ms, so that a short pause no longer leaves the node idle. The job has 30 tasks and not 10. Its assertion is the same, and it fails 3 runs of 3 with the rule taken out. A second reader accepted it on that condition, since a CPU now comes free less often. |
| The soak of `crashing_borrowers_and_nodes_leak_nothing` | Its thread is a daemon. Since tasks began to wait for other threads, each had taken 2 s and kept nothing beyond its end. A second reader found it as strict as at b2aa64cc. It takes 30 s, where it took 123 to over 180. |
| `does_not_advise_keeping_a_result_that_was_kept` | Its read may take 35 s and not 30. The owner holds that error back for 30 s by design, so the test had passed by 0.2 s. A second reader accepted that. |
| `a_lane_hangs_up_on_a_large_download` | It waits for no open lane, where it waited for exactly three, which held for only 0.4 s. |
| Four tests of reloads | They expect the new code, and have new names. |
| The expected failure of known-43 | A passing test with certificates has its name. The rest of that row has no test. |
| The simulator's pin of S43, and a method that kills its actor | The first has tasks of 2 CPUs, since smaller ones now overbook. The second has at most four retries. |
| Three tests of the check without page watching | They set `TENURE_WATCH_PAGES=never`, which is the old meaning of `0`. |

## Stored formats

Version 5 of saved runs began in 56dfac0c, and its final form and sample are in dcf29748. Version 4 is 5069989b, with its sample in 06594d9d.
Version 3 of the history began in 73ce48cb, and its final form and sample are in dbd9ecf1.

## To decide

1. **May a relaunch skip a function whose only effects are files that are still as it left them** (nights-54)?
2. **May a skipped function's printed lines be replayed?** That seems the only way to close resume-52, and issue 85 forbids replay.
3. **Do the goals for lines stand?**

## Next

1. Repeat the recorded check on a quiet machine, with `patches/check-of-moved-actors.patch`, and trace the stores that were not empty.
2. Give the mechanisms that nobody else ran a tester.
3. Run the main job at full size, with and without the links' threads. Compare with 113c2480 and Ray, and rewrite the figures of docs/performance.md.
4. Rewrite the manual, and run the independent check.

## Left unchecked

- The branches `paging-code` and `state-by-products` are not needed. Paging has landed, and the other design is `patches/by-products.patch`.
- 72 tests have gone since b2aa64cc. About 20 of the first stage's are named only by their file, and nobody has checked the whole list against what replaced them.
- The row R5 left because `TENURE_TRUST_LOCAL_USERS=1` now works, as issue 89 asks. That is an option, and nobody checked its proof.
- The recorded check's judge allows one overbooked task, as issue 88 asks. It was read by one other, and has run only against forgeries. Its excuse for a drain that waits for an actor is still too lax.
- Five duplicates remain in the Rust code, and docs/guarantees.md still has 64 KB.
