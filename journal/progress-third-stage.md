# Progress at the end of the third stage

The fourth stage restored the changes that this page calls held. [The latest page](progress-to-b2aa64cc.md) follows it.

**The third of four stages landed no code.** Apart from the journal and one paragraph of the README, the tree is that of e592424b, which [the second stage](progress-second-landing.md) describes. So every bug that is called fixed below is still in this tree, unless a held change caused it. Kinds are model-labelled.

The stage's only full run failed, and its mends came too late for a second. The work ends at 45d01765, and e24be7a4 holds it back.

## What to do first

1. Run `git revert e24be7a4`, or apply the same changes as a patch. Start a full run at once, on an idle machine.
2. Mend or undo the held changes' own regressions, in the table below.
3. Rewrite the README's lines of known issues, and its count under "The five promises". Only its table is current at 45d01765. Remove its paragraph that points here.
4. Bring some records up to date. The rows and pages of known-47 and known-60 still describe fixes that were undone. generators-2 is probably the endless loop that is mended. The drain's bug below has no page, nor have docs-1, docs-2 and known-115. Promise 4 lacks a row for an actor's read of another job's silent driver, which now fails after 19 to 27 s.

| Open regression of the held changes | State |
|---|---|
| shocks-8: a value loses its link to a global, and misses a shock. shocks-5: each worker writes a finalizer's trailer. shocks-9: a daemon keeps retired workers for 60 s. | All are silent. Each has a test and a row at 45d01765. |
| shocks-2: a shock misses a cached function. shocks-10: a fresh import has the first task's scenario. | Both are silent. An unfinished patch has no recorded test run. |
| handover-1 and 8: a resumed run counts additions twice. handover-2: an unseeded run never resumes. | A patch also covers handover-3, 4 and 7. It passed 447 tests of saved runs, and reopens a rare wrong answer after 15 million draws. |
| turns-1: a task skips an actor's failed call, and returns 101 for 111. Any later call to that actor counts as the repeat (400dcd9a). | It is silent and likely. Only the same method and arguments should count. The tests have no rows or pages. |
| turns-2: an idle actor lends its licence, and its callers wait (400dcd9a). turns-3: four resumed tasks run under a cap of two (ddad305e). | Their tests are in the same patch. |
| handover-5: no name is saved while a submitted job's storage is away. | It has a test and a row. The driver warns. |

## What the held changes do

At 45d01765 the known issues have 170 rows: 17 losses, 48 wrong answers, 2 holes, 10 hangs, 43 errors and 50 waits. Of those, 26 have no test, and 28 are regressions since 0.2.0. The open handover and turns finds are not counted, but for handover-5.

| Issue | Fixed there | Left, worst first |
|---|---|---|
| 71 | R185, known-5's nested handles, most of known-4, and known-50, whose cause is inferred | The rest of known-4, known-1, known-47, known-55, known-57, known-60, seed 28. known-54 and 56 did not reproduce. |
| 72 | pinned-5 and 7, resume-5, relaunch-16 and 18, tools-19, oncall-5, 7 to 11, 15 and 20 | The handover finds, and parts of oncall-6, oncall-19 and cron-33. A try to replace the second walker failed 9 of 118 tests. |
| 73 | cron-18, prune-1, oncall-1 to 4, 14 and 16 to 18, handover-6 and 9, most of known-11, known-13 and outcome-6 | handover-5, oncall-12 and 13. Nobody has checked the arguments that the rest has no fix. |
| 75 | builders-1, values-24, callers-3 and 16, desk-12, 17, 27 and 28, clients-14 and 18, known-30, quants-5, 7, 10 and 22 to 24 | quants-1 to 4, 6, 9, 19 to 21 and 25, docs-2, known-25, 27 to 29 and 38, desk-2 |
| 76 | tally-10 and 13 to 15, relay-7 and 8, actors-10 and 13, docket-1 to 4 and 6 to 8. The simulator has generators, and 17 scenes run in four ways. | turns-1, fallback-1, keeping-6, tally-9, docket-9 and 10, known-32 |
| 77 | relay-4, outside-16, tools-11, docket-5, quants-12 and 18. The solvers' load had no wrong file in 2,000 on each of two seeds, before the last fixes. 0.2.0 had 19 in 400. | leads-8 and 9, known-19, parts of desk-31, desk-33 and quants-13, quants-11, known-59 and 66 to 69 |
| 78 | The 19 contradictions, and ten more untrue sentences | known-97, 101, 111 and 118, and known-70 to 74 |

## What the testers found

| Tester of | Ids | Finds |
|---|---|---|
| The core | docket | 10. Its record of 672,208 reads under 741 faults had no wrong value, and one loss that fits known-3. It judged about 20 promises, and killed no driver. |
| Clients and connectors | quants | 25 |
| The operator's tools | oncall | 20 |
| The fixes to saved runs and submitted jobs | handover | 9 |
| The fixes to values, generators and exit handlers | shocks | 10, of which 8 came from those fixes |
| The fixes to actors, copies and caps | turns | 3 |

The first three tested e592424b, so their 55 finds are bugs of this tree. Their tests, rows and pages are in the held changes. Nobody has tested the fixes to actors' globals, or any mend after 9cc4dd78.

## The full run

It ran on 9cc4dd78 beside other work, for 43 minutes: 15,016 cases passed and 14 failed. Two stages hung, and were ended by hand.

| Failure | Mend | Checked by |
|---|---|---|
| Sweeps of the simulator never ended | A store no longer loops on a full disk | 4,000 seeds, before the next row's undoing, and 27 cases of seeds after it |
| Seed 43 of the actors' simulation failed a call late | e679288e and f9f804cb are undone. Which was at fault is not known. | That simulation |
| A masked array's digest moved | It has its own reducer again | Its test |
| A search for finalizers ran a metaclass's code | It reads classes directly | Its test |
| A test demanded an abridged exception | It demands the whole one, which R185's fix gives. It needs a second reader. | That test |
| A test's socket path was too long | It uses loopback | That test |
| A drain did not hand over what was in memory | Offers of unreadable copies seem to have taken every turn, so they go last | 12 of 12 runs |

**That drain's test is flaky in this tree too.** `disk_reads_nothing` failed 2 of 6 runs side by side at e592424b, on a busy machine.
Two tests that failed for a developer under load are marked `alone` at 45d01765, which also needs a second reader. The cause is not proved for `children_of_a_long_part`.

## The owed checks

- At e592424b, 18 fuzzers found nothing in 600 s each on three busy cores, and the soak of 600 s passed. `make fuzz-core` was stopped unfinished.
- The audit had no finding with seed 31001, and six with 31002. A reviewer put all six down to K95, but those tasks were not read again.
- 530 tests passed at e592424b with the oldest dependencies that we accept, but for s3fs, which was 2025.2.0.
- On the held changes, 18 of 28 model checks passed, three were stopped and seven never ran. Of 155 planted bugs, 137 ran and five were missed. Six of the release's 17 seeds still fail.
- Of seven runs of `feature_mix`, one showed known-50, and one broke B4, which has no row.

## Costs

These are medians of three runs, of e24b8baa against 9cc4dd78. No fix was timed against its own parent.

| Figure | e24b8baa | 9cc4dd78 |
|---|---|---|
| The main job | 20.2 s | 20.0 s |
| Empty tasks a second | 128,000 | 78,000 |
| A lone call | 0.14 ms | 0.15 ms |
| Pipelined calls of an actor, a second | 221,000 | 56,000 |
| Held kept results a second | 140 | 12 |

## Stored formats

This tree's are unchanged: saved runs have version 2 (dc34dec6, amended in 7e8f3f6e), and the history version 1 (8c6fe9b5).

The held changes give the history version 2, with a sample, in b66941fd. They amend version 2 of saved runs from e0fcd2d9 to 45089798, and its submissions in 91f4183c. The sample of saved runs was rewritten in 765176ff, before the last four of those amendments.
