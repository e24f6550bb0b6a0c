# Progress

This is the state after the second of four stages of a round of fixes. [The known issues](../docs/known-issues.md) list what is open, the README counts them, and `bugs/` has a page for each id. [The first stage](progress-first-landing.md) and [the state at 0.2.0](progress-to-0.2.md) are kept. Kinds are model-labelled.

CI refused the first stage for one case: a thread could see a module before it had the driver's assignments. That was a real wrong answer, and ec4b88bb fixed it. So both stages land together.

## Where the issues stand

| Issue | Landed in this stage | Left, worst first |
|---|---|---|
| 71, kept results | keeping-7 and 8, polling-1, known-63, a reduced model check of known-2 that fails without its mend. One load of 100 nodes was clean. | known-4 for dropped inputs (a patch, which conflicts with later changes to `mirrors.rs`), known-5's nested handles, known-1 and known-50 (not reproduced in three runs), R185, known-47, known-55 to 57, seed 28. The full model check ran out of 16 GB. |
| 72, resumed runs | relaunch-13, known-12 and 16, user-6, resume-3, 5, 9, 27, 28 and 31, most with narrow leftovers. [Skipped calls' changes](changes-of-skipped-calls.md). The generated test. | pinned-5, pinned-7, the rest of cron-33, stems-1, relaunch-7. The second walker stays, and `_resume/` grew from about 3,800 lines to 5,300. Restoration is checked by digests, and is not proved exact. |
| 73, commands | Twenty-three finds in submitted jobs and the history. The recorded check judges `kill`, `wait`, `drain` and `runs --prune`. | The rest of known-11, known-13, outcome-6 and cron-18, none with a test. Names are still resolved in three places. |
| 74, other users | [Hashes and indexes](a-jobs-packages-as-pinned.md), operator-22, known-42, and the test of every feature under a umask of 0 | secret-1, which has no fix, and known-43, which stays. No tester has run the new places for code. |
| 75, values | The worker's gate, repeated draws, builders, batches' items | known-27 to 29, builders-1 (a patch), and parts of values-24, callers-3, desk-17 and desk-23. The Python layer grew again, to about 45,000 lines. |
| 76, actors | The state checks, shared names, keeping-6, the ledger finds | tally-13 for a try that raises, which the mend of relay-1 reopened. fallback-1, tally-10 and 15, relay-8, actors-10's licence. Only three scenes run in all four ways, and the main simulator has no generators. |
| 77, attempts | What tasks leave in workers, known-46, outside-12, tools-17, attempts-9 and 18 | Parts of user-3, leads-9 and known-36. known-19, leads-8, attempts-4 and system-1 have arguments that no fix exists, which nobody else has checked. known-51, 59 and 66 to 69. The load of 2,000 files. |
| 78, outside tools | Locks, outside-7, 14 and 17, user-8, the oldest kernel | outside-16, the rows with no test, the documents' contradictions, known-94 to 119, the oldest versions of dependencies. |
| 79, checks | Eight runs of the recorded check were clean: `commands` with seeds 9101 and 9102, and `feature_nodes`, `feature_drivers`, `feature_mix`, `owners`, `drains` and `absences` with 9103. Later fixes came after them. | Its other themes, and all the other owed checks. One of three runs of seed 8302 broke D4 on an overloaded machine, before this stage's fixes. |

## What the testers found

| Tester of | Ids | Finds |
|---|---|---|
| [The core, with a record of 143,089 requests](finds/tally.md) | tally | 17. The record had no wrong value, and one stream that never ended. |
| [Clients and connectors](finds/desk-programs.md) | desk | 34 |
| [The operator's tools](finds/deliveries.md) | cron | 35 |
| The fixes to packages, security and saved runs | pinned | 15 |
| [The fixes to actors and workers](finds/relay.md) | relay | 8 |

Nearly half of these 109 were regressions from our own fixes. Most are mended or narrowed. The README marks the regressions that are left. Three of those are silent wrong answers: desk-31, desk-33 and a part of known-27. Their fixes are kept, since each closed a more common loss or wrong answer.

## Fixes that no tester has tried

- The mends of the pinned and relay finds, and the fixes to builders and batches.
- The later fixes to values, and most of the worker's gate.
- Second copies, mirrors, drains, caps and lending were only read. So were the places for code.

[A review](second-review-of-changed-tests.md) covers the tests that changed up to 8cc904f1. Many new tests were not run without their fixes: those of saved runs, and some of values and attempts. The former expected failures all were.

## Flaky tests

- A full run on 8cc904f1 passed all 15,049 cases in 32 minutes.
- An earlier one beside other work, at a load of 140, was stopped early. It had five timeouts, and one expected failure that passed.
- A generator's rebuild once spilled too much. A late reader ended its pacing, which is fixed. That cause is inferred.
- `a_last_try_ends_though_an_actor_has_the_other_nodes_licence` failed once in a developer's checkout, and then passed 115 times. That checkout may have lacked the fix, but nothing shows it.
- `a_jobs_own_module_wins_over_a_preloaded_one` failed once in a process that it shared with other tests, which CI does not do.
- "a call drops a file" and `a_finished_tasks_daemon_outlives` each failed once for a developer. Fixes that fit both landed at about that time, and the logs are gone.
- The exhausted address space of the first stage came from a leak of ended sessions, which is fixed. `old_contents_of_a_data_file` has a second possible cause, which is fixed too.

## Costs

[The figures](figures-before-0.3.md#since-020) compare ddc919b7 with e24b8baa. [Every run](costs-of-the-second-stage.md) is kept, with a series against the first stage. No fix was timed against its own parent. These come from a busy machine:

- A checkpoint takes the driver 2 to 13 times as long as in 0.2.0. With a growing dict it takes up to 75 times as long, and that is quadratic.
- An empty task with a per-worker object took 130 to 145 µs, and 67 µs in 0.2.0.
- Locking a requirements file takes about 2 s more.

`make durations` is due.

## Stored formats

| Format | Version | Commit |
|---|---|---|
| Saved runs | 1 | 744e3bb9, with submissions from c5339ff2 and batches from 808cb08b |
| Saved runs | 2, which is frozen when the round ends | dc34dec6, last amended in 7e8f3f6e. Its submissions changed in 9d85ff0c, be8ee69f and 1209970e. Their sample was written by the library's own functions, before the last of those. |
| History | 1 | 8c6fe9b5 |
