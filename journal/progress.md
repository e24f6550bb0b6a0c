# Progress

## Where the issues stand

| Issue | Landed | Left |
|---|---|---|
| 56, state | The checked rule. Checks on copies of the script's objects. Open pools follow changes. [One table](state-settled.md) settles the cases, and the 11 limits were shown on Ray and loky. | Twelve rows still answer wrongly. Two are regressions: a narrower R41, and a small process id in a function's attribute. **`python/tenure` has 30,400 lines, or 25,800 without the new features' packages, for a goal of 16,000.** Two attempts to delete both made it longer. |
| 57, faults | All five rules. [Leases](leases.md), [the filter and the timer](confined-attempts.md). | A child that outlives its parent can still rewrite a file after a cut of 50 s. Ten of 12,000 new seeds fail. Some steps are unbounded: the guarantees list five kinds, and leases add three. R112 and R18 are narrowed. K13 and R24 became limits. The model's search was not repeated after its mend. |
| 58, structure | Every Python module is in a package. Three seams. | **The packages import each other in cycles**, by about 25 imports. The `WorkerKey` seam. The folders in `owner/`. CI takes over 20 minutes, and has not run on 2 cores. |
| 59, overnight | [Checkpoints](checkpoints.md) on folders and S3 (MinIO from conda-forge), `submit`, `wait`, `logs -f`, and the history. | The bound of 3% is unproven. A million names took 24.7 s, and 32.2 s under load. A resume cannot compare the value behind a plain handle. |
| 60, sharing | [Accounts](accounts.md), both kinds of pre-emption, caps, `kill`, and the views. | The batch lost 9.6% beside urgent requests, for a goal of 5%. `cpu.weight` is not built. Seeds 265 and 1096 fail with `--accounts`. |
| 61, pricing | [`f.map`](batches.md), `per_worker`, the QuantLib example, errors with their call, `tasks`, `stack`, and [environments](environments.md). | **`tenure.replay`.** The bound of 1.2 for the QuantLib book is unproven. Reading 100 million results took 2.3 GB. joblib does not use batches. `Executor.map` is 5% slower than the standard pool for calls of 1 ms, and twice as slow with `chunksize=1000`. |

Issues 62 to 65 are not begun.

## Stored formats

| Format | Version | Commit |
|---|---|---|
| Saved runs | 1 | 744e3bb9, with submissions from c5339ff2 and batches from 808cb08b |
| History | 1 | 8c6fe9b5 |

## Figures

The main job, empty tasks and latency are in [the figures](../docs/performance.md). That comparison is with c2763174, and does not separate the changes from each other.
Each feature's figures are on its own page. They come from four cores of a busy machine, so repeat them on a quiet one with `acceptance/accounts.py`, `batches.py`, `overnight.py` and `operators.py`.

The rows that answer wrongly went from 44 to 15. That is not all mending: parts of Q3, Q4, Q9, W106, W182, W155, R176, W9, K13 and R24 became stated limits.

## Regressions that are kept

- A lone call is 9% slower than at c2763174. `Executor.submit` takes 129 to 351 µs of its caller's time, and took 71 to 124.
- A task that writes waits up to 25 s for a silent node.
- With `backup=True`, or when a parent's retry does not write the same files, a killed attempt can leave a file short.
- A task never ends if its confined attempt raises while its first polls for ever (R112).
- Several rare programs that were right now raise with a remedy. [checked-copies](checked-copies.md) lists them.

## What was checked

- [On real machines](features-on-machines.md), the first version of leases left 8 wrong files of 10,783. After the mend, the schedule that had given 6 gave none of 3,000.
  Power loss and pauses of over 25 s ran only before the final mend. The other features gave no wrong answer and no loss there.
- [A review](review-of-leases-and-checked-copies.md) of the replaced tests found three regressions and three silent errors in `f.map`. The regressions are mended.
  `f.map` now raises for the usual forms of the three, but it checks only samples, so the parts' sizes can still decide a value.
- A second reader checked the last replaced tests, by reading. Three tests are weaker, and are not mended. `two_attempts_within_reach` no longer has its node return before the verdict.
  In `a_pause_leaves_no_half…[retries]` nothing raises any more. R112's `[polls]` case is no longer strict. That reader also found that fc554c4c can stop a sound task that sleeps, after a pause.
  The oracle's exemptions `has_lost` and `is_needless` are looser than the design. `BothCopiesLost` and `a_withheld_output_is_not_used…` are still as loose as [the earlier review](review-of-replaced-tests.md) found them.
- The routing of `per_worker` is not in the simulator. In one trial with it, 7 of 600 seeds failed for waits of 5 to 21 s, and were not traced.
- The filter has never been compiled for aarch64.
- Two dashboard tests failed once because a head and a browser driver vanished as they started. A whole run of CI was being stopped at that moment. The cause is not known.
- Ray's first run for the limits tried to find its own address by a route to a public one. That failed inside its private network namespace, and the runner now turns it off.
- Not run since the core changed: the model checks, the fuzzers, the soak, the audit, and most of `check/`.

## Next

1. The ten seeds of [leases](leases.md#new-seeds-that-fail), overlaps first. Then the loose exemptions, the model's search, and the unbounded steps. No work on speed begins before that.
2. Make `f.map` exact for items that share an object, and have a checkpoint refuse a plain handle whose value it cannot compare.
3. `tenure.replay`. An owner gives up the recipe of a task that failed or whose result is under 1 KiB, which are the ones that people would replay. So it first needs a bounded way to keep those, within promise 3.
4. The cycles between the Python packages, with a test, and `WorkerKey`, which actors need.
5. The snapshot goes with every function, and has every module of the job. That is the first cost to remove in the work on speed.
