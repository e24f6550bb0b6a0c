# Progress

This is the end of the last of four stages of fixes. It restores [the third stage's changes](progress-third-stage.md), which had not landed, and adds its own. Kinds are model-labelled.

**All eight issues stay open.** [The README](../README.md#known-issues) counts what is left. Many of those rows have had no attempt, and every set of testers found new bugs.

## What this stage changed

| Issue | Fixed | Narrowed | Tried, and undone or not kept |
|---|---|---|---|
| 72 | handover-1, 3, 4 and 7, oncall-6, nightshift-4, 5 and 6, a shared seed sequence | handover-2 and 8, cron-33, nightshift-7 and 10 | nightshift-2 |
| 73 | nightshift-1, 9 and 11 | handover-5 | |
| 75 | batch-1, shocks-2, quants-6, quants-23's umask, traders-2, 6 to 9, 11 and 12, review-2, annals-11 | shocks-6, 7, 8 and 10, quants-1, 2, 4, 21 and 25, traders-1, 4 and 5, docket-9 | The rest of docs-2 |
| 76 | turns-4, annals-5 and 7, annals-3 for drivers | turns-1, annals-6, docket-10 | turns-2 and 3, annals-2 |
| 77 | exits-1 and 2, shocks-5, quants-17, backup-1, known-82, nightshift-8 | shocks-9, traders-3 | quants-11 |

[exits-1](bugs/exits-1-append-taken-for-emptying.md) is the flaky test for which the third stage was refused. It was a real loss: a guard refused an exit handler's append if another worker created the file at that moment.

## What the testers found

| Tester of | Ids | Finds |
|---|---|---|
| The core | annals | 11. Its record of 133,601 reads and 64,233 calls under 156 faults, with killed drivers, had no wrong value. It judged 22 promises. |
| Clients and connectors | traders | 12, of which 10 were regressions since 0.2.0 |
| The operator's tools | nightshift | 11. Its 176 jobs under 71 faults had no false status. |
| This stage's fixes to values and exits | lastlook | 7 regressions. Three are mended, and two narrowed. |
| This stage's fixes to saved runs | secondnight | 6 regressions. Four are mended, three of them by undoing a fix. |
| This stage's fixes to actors | encore | 8 regressions. Four are mended, three of them by undoing a fix, and one is narrowed. |

**Ten regressions of this stage's own fixes stay, three of them in part:** lastlook-3, 4, 6 and 8, secondnight-1 and 3, and encore-1, 4, 5 and 7. Those fixes were kept because the bugs that they end were judged worse, or as bad.
No tester has tried the last mends, which are mostly the testers' own patches. [A second reader](second-reading-of-the-fourth-stage.md) judged the tests that changed up to e7fd109f. One rule of the simulator's oracle, `GeneratorStopped`, is still looser than its reason.

These leads have no row: the history called five killed jobs "succeeded" or "lost", one of 13 drains in a fleet of 100 nodes timed out, and once in about 19 runs a driver's cut of 14 s with no head killed its actors.

## Checks

These ran on a busy machine, and before the last fixes.

| Check | Code | Result |
|---|---|---|
| The recorded check, 25 themes, seed 41001 | 1eb09d71 | 76 promises held. A8 broke twice, which is annals-3. C7 broke once: an idle worker outlived its driver by 55 s while most members had no power, as `JobAwaitsQuorum` describes. |
| Ten chaos runs of 120 s, seeds 41001 to 41010 | 1eb09d71 | All passed. |
| The 40 further fault scenarios | 1eb09d71 | 39 passed. `crashes_spare_their_neighbours` timed out twice, and so did 0.2.0 beside it. |
| 100 nodes with small disks and slow links, seed 90417 | 0b8efb89 | 8,500 reads under 35 faults passed the judge. |
| The examples in 0.2.0's documents | 0b8efb89 | 33 of 34 ran. The other is a fragment with no import. |
| Runs, submissions and a history that 0.2.0 stored | 0b8efb89 | All opened whole, in a folder and in a bucket. |

Ten model checks, and 18 planted bugs, have still not finished on these changes. Five planted bugs were missed, and six of the release's 17 seeds fail. [The owed checks](owed-checks.md) has those.

Two full runs did not pass. That of 0b8efb89 had five times more work than cores, and 26 failures: batch-1, a broken link, a race that was marked as certain, and 23 timeouts.
That of e7fd109f was stopped, because another pytest process on the machine removed one stage's temporary folder.

## Costs

[The figures](costs-of-the-fourth-stage.md) are medians of three runs, of e24b8baa against 4f6e0a71. No single fix was timed against its parent.

| Figure | e24b8baa | 4f6e0a71 |
|---|---|---|
| The main job | 20.2 s | 20.6 s |
| Empty tasks a second | 138,000 | 96,000 |
| A lone call | 0.146 ms | 0.156 ms |
| Pipelined calls of an actor, a second | 228,000 | 53,000 |
| Held kept results a second | 293 | 12 |

A tester also saw 200 tasks that each change a per-worker object take 25 s, where they took 2 s at 0b8efb89. A launch after a silent driver waits 26 s, and not 10 s.

## Stored formats

Version 2 of saved runs is frozen. It began in dc34dec6, and was last amended in 1aea848f and 99a3b564. Its samples are in 1aea848f and 5e76da42.
Version 2 of the history, with its sample, is in b66941fd.
