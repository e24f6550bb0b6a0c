# Progress

This is the state after the first of the four stages that follow 1acf5991. Kinds and verdicts are model-labelled. [The previous page](progress-to-0.3.md) has the state of 0.3.0.

**Most of the "First" lists of issues 97 to 103 are fixed, and no issue is resolved.** The fixes caused 35 regressions that testers found, and some of those are still open.

| Kind | Rows at 1acf5991 | Rows now | Now with no test |
|---|---|---|---|
| Lost data | 4, and about 45 with the new finds | 14 | 3 |
| Wrong answers | 13, and about 65 with the new finds | 27 | 2 |
| Security | 2 | 3 | 2 |
| Crashes and hangs | 10 | 11 | 8 |
| Errors in a sound program | 68 | 91 | 22 |
| Waits and leaks | 80 | 86 | 32 |

## Each issue

| Issue | Fixed | Left of its "First" list |
|---|---|---|
| 97 | squeeze-1 to 4 and 7 to 11, known-60, strain-1, 5 and 10 | squeeze-5 and strain-12 are narrowed. known-47 and platform-81 were not tried. Only actors' calls got a bound in bytes, so results, cancels and starts still wait behind a backlog. |
| 98 | witness-1 to 7, 9 and 11, seams-1, 2 and 9, check-82, core-82, 91, 93 and 94, ledger-53, Q8, old-9, and six of the tape finds | An ordinary attempt that has only lost may still publish, since refusing that lost a file (throttle-1). A task's subprocess publishes without asking. |
| 99 | seams-3 to 8 and 10, brink-1, 2, 3 and 7, witness-8 and 10, twins-52, core-83, and the worker's half of twins-51 | Nothing is left of that list. One path to a ready result covers only tasks and twins. |
| 100 | pricer-1, 2, 4, 5, 7, 9 to 13, 15, 17 and 18, stacks-1 to 4, 7, 8, 12 and 14, the serializers, old-3 and old-12 | **Rule 3 [was undone](what-a-fill-does.md#streams-for-fills-were-undone), so pricer-3 is open.** pricer-6, pricer-8 and plugs-15 are narrowed. CI runs eight files on the older libraries. The fork oracle ran 2,000 calls with caches, and not 20,000. |
| 101 | dawn-1 to 7, 9 to 12 and 14 to 21, old-1, stacks-6, and the SQLite cases of nights-51 | dawn-8, dawn-13, old-2 and nights-54 are narrowed. morrow-2's fix gave back a part of dawn-15 and dawn-19. |
| 102 | plugs-1, 2, 4 to 14 and 17 to 19, reports-6 and 8 to 10, squeeze-6 and 12, ledger-41, ray-83 | pools-1 still repeats a refused task that has written a file. ray-81 is narrowed. Short items beside a fitted forest are 37 times slower (pools-3). |
| 103 | keeper-1 to 15 and 17 to 19, stacks-5 and 13, old-22 | known-43, secret-1 and a part of old-17 are open. A dead node's last seconds are unbilled with no notice (bills-1). Only one of six seeds of the extended load was clean: seven short jobs were billed too much, which was not traced. |
| 105 | [The preloading failure](bugs/preload-1-bytecode-counts-as-a-changed-input.md) was a bug in the product. All the finds' tests are in. [The simulator goes on after a late check](the-simulator-goes-on.md), mixes plans and counts its excuses. | The "Then" list was hardly begun. Several old rows have no page in `bugs/`, and the `lengthy` tests were not run. |

## The testers

Three testers of 1acf5991 found 33 bugs: strain-1 to 12 at the limits, tape-1 to 11 in clients under faults, and steward-1 to 10 in the operator's tools. One of those, strain-11, was a regression of that same day. The recorded load had 186 faults, and showed no wrong value.

Four testers then tried the fixes, and each found regressions within half an hour.

| Fixes | Regressions | Still open |
|---|---|---|
| Saved runs and exits | morrow-1 to 8 | Half of morrow-5, morrow-8, and a part of morrow-2 |
| Pools and queues | ripple-1 to 11 | ripple-8. Mending the others left calm-1, and undid tape-5's fix. |
| Caches | hedge-1 to 10 | **hedge-4, which is a wrong answer,** hedge-5 and hedge-10 |
| Links, memory and attempts | throttle-1 to 6 | A part of throttle-3, and throttle-4 to 6 |

twins-55 and pools-3 also come from this stage's fixes.

**These have had no tester:** hand-over, the operator's tools, submitted jobs, the end of many workers, pre-empted time, and every fix of a regression. Many new tests of the fixers were not seen to fail without their fix. The tests of the finds were.

[A second reader](second-reading-of-the-fixes.md) went through the changed checks, and did not accept five. Three were then narrowed, and two are listed as gaps. The testers of saved runs and of pools read those parts' changed tests. `imap_raises_if_a_variable_changes_that_only_its_unread_objects_use` was replaced by a stricter test that wants the right value. One case of `test_one_process.py` lost its remedy after that reading, because it now passes without one.

## Seeds

Plain seeds 0 to 3,999 pass. Near the end of the stage, 8 of 5,000 new seeds with `--twins` failed, and so did 8 of 2,000 with `--mixed`. Seeds 837, 849, 880 and 1027 with `--actors` and 679 with `--fallbacks` failed too. Most are untraced. Seed 1027 breaks `CallsOfLaterAttempts`, so it should be traced first. Those runs came before the oracle was last narrowed.

## Speed

These are three alternating runs of 1acf5991 and 8c4be69f on 32 cores, with `acceptance/bench.py` and `acceptance/share.py`. The host was busy during the first run of 1acf5991, and somewhat during the next three runs. 113c2480 was not timed.

| | 1acf5991 | 8c4be69f |
|---|---|---|
| The main job's share of its limit, by `share.py` | 0.542, 0.802, 0.856 | 0.818, 0.861, 0.863 |
| Thousands of empty tasks a second | 104, 133, 127 | 148, 150, 149 |
| A lone call's median, in µs | 210, 131, 124 | 139, 144, 138 |

A task that submits itself again took 173 to 412 µs on a busy machine, against 90 to 122. [One cause](bugs/pools-4-the-spill-file-counts-as-a-tasks.md) had been mended by then, and the rest is untraced. The changelog has the other costs.

## Stored formats

| Format | Version | Commit |
|---|---|---|
| Saved runs | 6 | b5de080f. A submission's archive gained a header in 45a185cf, and the final form and its sample are in 54a23c28. |
| History | 4 | c465175a |

The protocol is 27.

## CI

The first full run was on 8c4be69f, and failed in four ways.

| Failure | Cause |
|---|---|
| The lint of `fuzz/` | Its samples lacked the messages' new fields. |
| `both_of_two_equal_calls_are_answered` | tape-5's fix hid a silence from a task's readers, and was undone. |
| A case of `test_one_process.py` | It now passes with no remedy. |
| `heartbeats_do_not_keep_a_worker_for_each_task` | [A race in a new check of open files](bugs/flush-1-a-thread-closes-a-file-during-the-flush.md) |

Several test files each have their own copy of the fixture for a control group, and should share one.
