# What the fixes cost, at 9cc4dd78

e24b8baa (0.2.0) and 9cc4dd78 ran in turn on a fresh 32-core AMD EPYC machine, three times each, with no warm-up. Both were built with 16 code units.
The command is that of [the second stage's series 1](costs-of-the-second-stage.md). No build or run failed, and none is left out.

| Every run, in order | e24b8baa | 9cc4dd78 |
|---|---|---|
| nightly, s | 22.122, 18.934, 20.188 | 20.043, 18.730, 21.895 |
| nightly, share of the limit | 0.882, 0.913, 0.990 | 0.932, 0.915, 0.856 |
| empty tasks/s | 128039, 130806, 122179 | 72041, 78018, 90976 |
| lone call, median, µs | 163.2, 137.2, 123.0 | 152.7, 160.6, 150.8 |
| lone call, slowest 1%, µs | 349, 354, 303 | 388, 346, 487 |
| actor, pipelined/s | 243095, 220968, 221461 | 55859, 55911, 47585 |
| actor, one at a time/s | 9324, 10333, 8350 | 7405, 8160, 7534 |
| actor, n to n/s | 211949, 317356, 248624 | 113268, 157671, 122083 |
| actor's generator, items/s | 394007, 584444, 583382 | 142272, 241437, 154828 |
| task's generator, items/s | 432354, 545470, 394877 | 384132, 269865, 428318 |
| actors started/s | 410, 508, 419 | 314, 351, 319 |
| held/s (the script's median and range of three) | 144 (38 to 282), 140 (38 to 309), 95 (40 to 303) | 12 (12 to 12) each time |
| chains/s (the same) | 982 (648 to 1007), 901 (664 to 984), 765 (721 to 911) | 885 (661 to 891), 776 (675 to 783), 712 (560 to 725) |
| reference data, submitting, µs | 14.89, 10.37, 13.40 | 47.24, 45.74, 41.11 |
| reference data, job, s | 2.47, 2.39, 2.44 | 3.16, 3.00, 3.24 |
| reference data, first call, s | 0.46, 0.46, 0.47 | 1.08, 0.84, 0.97 |
| reference data, times its limit | 1.23, 1.20, 1.22 | 1.58, 1.50, 1.62 |
| waiting for the host's CPUs, s | 8.50, 0.49, 6.44 | 2.17, 1.59, 9.55 |

- Empty tasks ran at 0.61 of the rate of 0.2.0, and the ranges are apart. ddc919b7 ran 112,000 a second in one series and 78,000 in another, so this does not show a slowdown since that commit.
- Every actor row and every reference data row is worse than in 0.2.0, with the ranges apart.
- The held figure of 0.2.0 is unsteady: its median is 140 here and was 282 in the second stage.
- No slowdown was traced to a commit. The cost of a task that leaves an undeclared change was not measured again.
