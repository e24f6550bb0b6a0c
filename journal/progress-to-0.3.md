# Progress to 0.3.0

This is the state of release 0.3.0, at the end of the four stages after b2aa64cc. Kinds, verdicts and reviews are model-labelled.
[The previous page](progress-of-the-speed-work.md) has the state at 17f5ee15.

**Losses and wrong answers are still open, the release's checks are not all clean, and no goal of issue 87 is met.** Only that issue is resolved, by its clause that accepts a miss with its roofline.

| Kind | At b2aa64cc | At 17f5ee15 | Now | Now with no test |
|---|---|---|---|---|
| Lost data | 25 | 4 | 4 | 0 |
| Wrong answers | 56 | 11 | 13 | 0 |
| Security | 2 | 2 | 2 | 1 |
| Crashes and hangs | 10 | 9 | 10 | 7 |
| Errors in a sound program | 50 | 63 | 68 | 16 |
| Waits and leaks | 55 | 72 | 80 | 33 |

- **The losses** are known-6, resume-52, nights-51 and twins-51. The first and third are narrower. The part of nights-51 and nights-52 that needs a database server moved to the limits, with a checked proof.
- **One wrong answer closed,** which is saved-72. Three are new: ray-83, state-81 and state-82. The last two are older bugs that had no row. caller-71's proof was refuted. ledger-41, ledger-42 and draws-2 stay, because b2aa64cc did better.
- **Three losses were found and mended.** A `Queue` lost items during a silence. A drain dropped a kept result's second copy. With no head, a lost second copy was never replaced (core-84), which only scripted cases confirm.
- **Silent wrong values that were found and mended:** `imap` had later globals and the wrong decimal context, an assignment to an actor's class was ignored, `%autoreload` kept old functions, `adopt` hid the driver's changes in two ways, and tasks lacked the date of a QuantLib before 1.34.
- **With QuantLib 1.34 to 1.42 every call failed.** The newcomer found that by running the manual's own example. CI has only one version of each library.

## Each goal beside its figure

[The page on speed](speed-at-0.3.md) has the ranges, the rooflines and the tried designs. [The manual](../docs/performance.md) compares 113c2480, b2aa64cc and Ray.

| Issue | Goal | Figure |
|---|---|---|
| 83 | 100,000 new seeds pass. | 24 of 20,000 fail on the last code. Earlier in the stage, 37 of 30,000 did. |
| 83 | The owed model checks finish. | Four of six did, and broke nothing. |
| 84 | No silent difference in 20,000 calls of the fork oracle | **Met.** There was none in 60,012, which ran before the last six commits to the task model. |
| 84 | 23 of 30 ordinary cases run unchanged, and all after `adopt`. | **24**, and 28. They were not timed beside Ray again. |
| 84, 85 | The task model is 4,000 lines smaller, and `_resume` with `_worker` 2,500. | Both are larger. The second has 10,042 lines, against 8,796. |
| 86 | CI takes 15 minutes. | It takes 21.4, so that is missed. There is still more than one harness. |
| 87 | The main job reaches 0.94 of its limit on 32 cores, and 0.65 with short steps. | 0.874 and 0.459. b2aa64cc has 0.857 and 0.435, and 113c2480 has 0.836 and 0.526. |
| 87 | It reaches 0.88 on 192 real cores, and on 1,000. | 0.66, and 0.71 to 0.78 |
| 87 | The owner takes 5 µs a step. | 16 µs, and 8 in its links' threads |
| 87 | 400,000 empty tasks and 250,000 calls of an actor a second | 148,000 and 144,000 |
| 87 | 50 and 100 µs beside a package, in a container | 211 and 256 µs |
| 87 | That job's first result takes Ray's 0.54 s. | 2.68 s |
| 87 | No case of `breadth.py` is slower than Ray. | 5 of 104, and 13 in a container |
| 88 | 0.88 with a quarter of the nodes killed | 0.86, on one machine |
| 88 | Under silent losses the main job takes 1.15 times as long, and the shuffle 1.5. | **0.99**, and 2.59 |
| 88 | `handles` and `nested` take 1.2 times as long with `--spot`. | **1.10 and 1.11.** One run of the first took 1.75. |
| 88 | A small job's slowest 1% take 0.25 s, and 1.5 s beside a silent node. | 0.32 s, and **0.06 s**. The last stage had called the first one met. |
| 88 | A nested call takes 4 ms. | 10.9 ms |
| 88 | 1,000 nodes reach 0.9. | **0.98** with independent tasks, and 0.75 with chains |
| 91 | The README has 8 KB, the guarantees 15, and the page on state 8. | **7.7, 13.8 and 7.7 KB** |

Ray was timed only on one node, with no fault. With the setting that keeps it on loopback, it refuses to start several. The owner's tables were never divided among threads, though issue 87 asks for that design to be built.

## What is not built

- **Issue 89:** upgrades under a running job, and a driver behind NAT. [The Helm chart](kubernetes.md) ran on real pods, but many greedy tasks can still get a pod killed for memory (platform-81), and the chart has no certificates. Docker was not run.
- **Issue 90:** placement groups and detached actors, which give clear errors. The timeline does not show checks of state, and Modin does not run.
- **Issue 88:** reusing a lost parent's finished children.

## The release's checks

These ran on e8f32f5b, which has the last change to the product's code.

| Check | Outcome |
|---|---|
| [The recorded check](independent-check-of-0.3.md), seed 9201 | It showed no wrong value, loss or leak. **Only 30 of 38 runs were clean.** The others show record-51, check-81, which breaks promise 4's 10 s, check-82, and two faults of the check. |
| The 40 harder fault scenarios, seed 302, on the wheel | All passed. Seed 301 had passed all 40 on 30430f7f. |
| Ten chaos runs of 120 s, seeds 9301 to 9310, on the wheel | All passed. |
| 20,000 seeds from 84000000, 2,000 of each kind | **24 failed.** [Thirteen were traced](failing-seeds.md), and none of those is a wrong value or a lost kept result. A hang is not ruled out in 84001710. |
| A wheel on Python 3.13, and a git URL on 3.12, outside the checkout | Each ran the main job at half its size, with a node killed, and was right. |
| [The examples of b2aa64cc's documents](the-manual-read-back.md), earlier in the stage | All 30 runnable blocks print what they say. `examples/overnight.py` differs, and has its upgrade step. |
| Saved runs of versions 1 to 5, and histories of 1 to 3 | Their samples open in CI. |
| [A newcomer's predictions from the manual](the-manual-read-back.md) | 40 of 42 held, and the manual is mended for the other two. 12 of 25 ordinary programs met a false error in some form, and none differed silently. |
| [The 104 tests that have gone since b2aa64cc](tests-that-went.md) | No promise has lost its test. Six tests are looser. |

The failing seeds are these. Plain: 84001504 and 84001613. The second also fails with `--doubts`, `--small-drivers` and `--actors`. With `--small-drivers`: 84000074 and 84000673. With `--writers`: 84001864.
With `--generators`: 84000408, 84001206 and 84001707. With `--actors`: 84001021, 84001374, 84001731, 84001752, 84001978 and 84001996. With `--twins`: 84000875, 84001066, 84001151, 84001165, 84001269, 84001302 and 84001710.
[The page on seeds](failing-seeds.md) has the earlier ones that still fail.

The model checks ran on 78233d7d. `silence rejoin` finished with 1.2 million states, `silence third-party` with 194 million, and the two `four-roles` with 48 and 101 million. `silence results` ran out of its 9 GB after 29 minutes, and `silence nested` was stopped after 33. The planted bugs were not run again.

## CI

The first full run was on 78233d7d, and took 21.5 minutes. 13,872 cases passed, and six failed.

| Failure | Cause |
|---|---|
| Three tests of SIGHUP | We had started the run under `nohup`, so every process ignored that signal. |
| The pinned protocol | The timeline's new spans had not been pinned. The protocol is now 26. |
| The chart's test | It looked for `tenure` on the `PATH`. |
| A limit's program | The product now guards the file that it emptied, so the program hides that file's name better. |

**The second full run passed.** It was on 6b6d67b5, in a fresh clone with nothing else running, and took 21.4 minutes for 13,895 cases. Only this page has changed since.

The slow-disk test that the last stage left untraced showed no fault in the product. Its `strace` had slowed every system call, and it now delays only writes. That this caused the timeout is inferred.
[The second readings](second-readings-for-0.3.md) have the verdict on that change, and on the other fault tests and oracles that changed.

## What got worse

- **The code grew again.** The Python files of `python/tenure` have 58,598 lines, against 57,745 at 17f5ee15 and 50,023 at b2aa64cc. The Rust files of `crates/core` have 65,984, against 65,666 and 59,313.
- **New false errors and costs came with the mends:** ray-81, state-83, state-84 and state-85. A `Queue`'s call now waits through a silence, even beyond its timeout. `adopt` leaves two of the 30 ordinary cases to a person.
- In a job with `resume=`, a tiny plain task that reads a file takes 1.5 to 2.2 times as long.
- [Some small cases](speed-at-0.3.md#what-is-slower-than-at-b2aa64cc) are slower than at b2aa64cc (speed-81).
- Seed 65017007 is run nowhere, and the simulator no longer requires that actors meet a kill by the kernel or a driver that rejoins.

## Stored formats

This stage changed no stored format.

| Format | Version | Commit |
|---|---|---|
| Saved runs | 3 | 95e79cfb |
| | 4 | 5069989b, with its sample in 06594d9d |
| | 5 | dcf29748 |
| History | 3 | dbd9ecf1 |

## To decide

1. **May a skipped function's printed lines be replayed?** That seems the only way to close resume-52, and issue 85 forbids replay.
2. **Is nights-54 a limit?** It left the list only as a repeated side effect. It can double a total, and b2aa64cc did better.
