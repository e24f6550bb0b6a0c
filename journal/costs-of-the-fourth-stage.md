# What the fixes cost, in the fourth stage

Each series ran on a fresh 32-core AMD EPYC machine, with the two commits in turn and no warm-up. Both commits were built with 16 code units.

## 1. e24b8baa (0.2.0) against 4f6e0a71

Each commit ran three times, with the command of [the second stage's series 1](costs-of-the-second-stage.md). No build or run failed, and none is left out.

| Every run, in order | e24b8baa | 4f6e0a71 |
|---|---|---|
| nightly, s | 22.635, 20.019, 20.249 | 20.553, 19.295, 20.807 |
| nightly, share of the limit | 0.890, 0.893, 0.928 | 0.875, 0.955, 0.874 |
| empty tasks/s | 137869, 135557, 147801 | 109061, 95667, 94641 |
| lone call, median, µs | 152.1, 146.3, 121.9 | 167.7, 156.4, 151.6 |
| lone call, slowest 1%, µs | 395, 470, 311 | 426, 400, 401 |
| actor, pipelined/s | 216853, 227803, 228612 | 50863, 52815, 53304 |
| actor, one at a time/s | 6867, 8563, 9469 | 7464, 7513, 7910 |
| actor, n to n/s | 187992, 222164, 246834 | 120793, 133028, 140179 |
| actor's generator, items/s | 467316, 398612, 572996 | 253810, 240456, 240966 |
| task's generator, items/s | 354403, 240636, 468798 | 437471, 420546, 329978 |
| actors started/s | 387, 390, 444 | 383, 355, 326 |
| held/s (the script's median and range of three) | 103 (40 to 291), 307 (40 to 313), 293 (43 to 332) | 12 (12 to 12) each time |
| chains/s (the same) | 763 (593 to 786), 842 (651 to 865), 706 (587 to 744) | 604 (498 to 629), 862 (696 to 867), 785 (585 to 811) |
| reference data, submitting, µs | 14.04, 14.03, 18.83 | 38.27, 44.58, 42.37 |
| reference data, job, s | 2.48, 2.47, 2.45 | 3.23, 3.15, 3.21 |
| reference data, first call, s | 0.48, 0.46, 0.52 | 0.95, 0.93, 0.96 |
| reference data, times its limit | 1.24, 1.23, 1.22 | 1.61, 1.57, 1.60 |
| waiting for the host's CPUs, s | 28.86, 1.88, 4.89 | 3.13, 1.65, 2.56 |

- Empty tasks ran at 0.69 of the rate of 0.2.0, and pipelined actor calls ran at 0.23 of it. The ranges of both are apart.
- The ranges are also apart, and worse than in 0.2.0, for n to n calls, an actor's generator, starting actors, held results and every reference data row.
- The ranges overlap for the nightly job, a lone call, actor calls made one at a time, a task's generator and chains.
- The first run of 0.2.0 waited 29 s for the host's CPUs, which may have slowed it. Its held figure is still unsteady.

## 2. 0b8efb89 against e7fd109f

Each commit ran three times, and the command was `r bench.py tasks latency; r actor_bench.py`. No build or run failed, and none is left out.

| Every run, in order | 0b8efb89 | e7fd109f |
|---|---|---|
| empty tasks/s | 79614, 80554, 85990 | 77157, 82093, 79198 |
| lone call, median, µs | 181.4, 170.2, 145.5 | 154.1, 168.9, 167.5 |
| lone call, slowest 1%, µs | 566, 417, 328 | 400, 505, 458 |
| actor, pipelined/s | 46505, 45653, 51323 | 42232, 46416, 50608 |
| actor, one at a time/s | 7202, 6829, 7440 | 7213, 6141, 6873 |
| actor, n to n/s | 124653, 122440, 154408 | 121327, 168735, 166681 |
| actor's generator, items/s | 165355, 150087, 239253 | 124818, 248040, 138713 |
| task's generator, items/s | 324851, 303428, 266095 | 255565, 291977, 306270 |
| actors started/s | 334, 315, 342 | 375, 340, 326 |
| waiting for the host's CPUs, s | 2.85, 3.30, 0.13 | 4.78, 3.94, 0.64 |

The ranges overlap in every row, so this series shows no change between the two commits. Three runs could miss a small one.

## What these series do not show

- Compare only within a series. Empty tasks ran at 96,000 a second in the first and at about 80,000 for both commits of the second, and the two series had different machines.
- These figures do not show that empty tasks have recovered since [the third stage](costs-of-the-third-stage.md), when they ran at 0.61 of the rate of 0.2.0. No series compared 9cc4dd78 with a later commit.
- No slowdown was traced to a commit, and no commit after e7fd109f was timed. The cost of a task that leaves an undeclared change was not measured again.
