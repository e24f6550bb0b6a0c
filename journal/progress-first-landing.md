# The first landing of the round of fixes

This was the state at 0da81b0d, which CI refused for a race between imports. [The latest state](progress.md) replaces it.

## Where the issues stand

Of the testers' ids, old and new, 281 are fixed and 76 are open or only narrowed. With the older bugs, the known issues have 204 rows, and 40 of those have no test. Kinds are model-labelled.

| Kind | Ids fixed | Ids open | Rows open |
|---|---|---|---|
| Lost data | 64 | 8 | 19 |
| Wrong answers | 120 | 24 | 47 |
| Security | 13 | 4 | 7 |
| Crashes and hangs | 25 | 9 | 19 |
| Other | 59 | 31 | 112 |

| Issue | Landed | Left, worst first |
|---|---|---|
| 71, kept results | The first list, [copies on two machines](copies-on-two-machines.md), dropped inputs, provisional errors, merged rebuilds | keeping-7, keeping-8, known-4, parts of known-2, 3, 5 and 7, polling-1, the drains, the 30 s and 10 s. `BothCopiesLost` is barely narrower. The load of 100 nodes has not run. |
| 72, resumed runs | The first list, but for one case of resume-3, as [version 2](saved-runs-2.md) | known-16, user-6, the rest of resume-3, 5 and 9, relaunch-13, known-12, resume-27, 28 and 31. The second walker remains, and the generated test is not written. |
| 73, commands | The first list, and nearly all the rest | Half of known-13. Names are resolved in three places. The recorded check does not judge the commands. |
| 74, other users | The first list, tokens, shown text | Packages' hashes, operator-22, known-42. The test under a umask of 0 does not cover every feature. |
| 75, values | The first list, and [the manifest](the-manifest.md). No cell of the matrix is wrong. | known-6, 25, 27 to 30, 35, 37 and 38, callers-3, 8 and 12, values-24 to 27. No gate in the worker yet. The Python layer grew from 34,362 lines to over 39,000. |
| 76, actors | The first list, and most of the rest | keeping-6, known-21 to 23, known-32, actors-10, ledger-4. The four-way scenes and generators in the main simulator are not built. |
| 77, attempts | The first list, but for parts of user-3 and attempts-4. The filter, and fenced scripts. | leads-9, aftermath-9, the rest of leads-8, known-19, 36 and 46, the hangs. A tester had no wrong file in 1,235, and 2,000 are asked for. |
| 78, outside tools | The list of open bugs, later Pythons | Locked packages (an unfinished patch), outside-7, the 40 missing tests, the documents' contradictions. |
| 79, checks | The recorded check has its rule back, and has lost the excuses under K1 and A8. | All the owed checks. The recorded check has not run since, and may object to longer drains and waits. |

`patches/` has three unfinished or failed attempts.

## What the testers found

| Tester of | Ids | Finds |
|---|---|---|
| [The core, with a record of 93,916 requests](finds/ledger.md) | ledger | 11, all about actors or their handles. The record itself showed none. |
| [Clients and connectors](finds/callers.md) | callers | 20 |
| [The operator's tools](finds/operators-tools.md) | tools | 23 |
| [The fixes to saved runs](finds/relaunches.md) | relaunch | 18 |
| [The fixes to commands and storage](finds/outcomes.md) | outcome | 8 |
| [The fixes to values](finds/fixes-to-callers-values.md) | arrival | 10 |
| [The fixes to attempts](finds/remains.md), and [their mends](finds/fixes-to-open-files-and-drafts.md) | remains, aftermath | 13 and 9 |
| [The fixes to copies and actors](finds/keeping.md) | keeping | 8 |

Most of the 66 finds in fixes were regressions, and most of those are mended. These are kept, since the old bugs were worse: **relaunch-13, a silent wrong answer**, relaunch-7 and 18, arrival-8, remains-6 and 10, and aftermath-8. The known issues mark all ten rows that are regressions.

## Fixes that no tester has tried

- The mends of the relaunch, outcome, arrival, keeping and aftermath finds, and of the tools and ledger finds.
- The later fixes of issue 71 (provisional errors, leads-5, leads-11, merged rebuilds, `ctypes`, seed 2449), and attempts-9.
- The mend of keeping-1 may break promise 4, since errors now wait for a verdict. A tester read that, and did not run it.

[A review](review-of-changed-tests.md) covers the changed tests, and lists those that became weaker. Three later changes have had none: the fixture of actors-9's test, the refusal that replaced the limit `loop_of_graphs_that_draw`, and the mark on `test_imports.py`.
Several new generated tests and simulator cases were not run without their fixes.

## Flaky tests

- Cases of `test_imports.py` failed in both full runs, three and then four. [The cause](bugs/preload-1-a-flag-of-cythons.md) was in the product, and is fixed. No full run has followed that fix.
- `old_contents_of_a_data_file` failed once and then passed 91 times. values-23 is one possible cause, and is fixed.
- The test of actors-9 timed out once. Its workers started slowly because they checked the suite's helper modules. The timeout was not reproduced.
- One pytest process ran out of address space while making stores, in a run of `ray_core` on four processes. The cause is not known.

## Costs

[The figures](figures-before-0.3.md#since-020) compare the whole landing with e24b8baa. No fix was timed against its own parent.
Saving 50,000 names went from 8 s (5 to 8) to 15 s (12 to 15), and resuming past them from 2.4 s (2.3 to 2.5) to 12.4 s (11.2 to 12.4). So `overnight.py million` will miss its goal of 30 s.
A tester timed a checkpoint of a map over 500,000 dataclasses once, at 28 s for 2.5 s. The two full runs took 31 and 27 minutes, and `make durations` is due.

## Stored formats

| Format | Version | Commit |
|---|---|---|
| Saved runs | 1 | 744e3bb9, with submissions from c5339ff2 and batches from 808cb08b |
| Saved runs | 2, which is frozen when the round ends | dc34dec6, amended in 78f9ca09. Submissions gained two optional fields in 9d85ff0c, and have no new sample yet. |
| History | 1 | 8c6fe9b5 |
