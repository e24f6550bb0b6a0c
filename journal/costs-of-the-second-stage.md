# What the fixes cost, at ddc919b7

Later commits were not timed. Each series ran on a fresh 32-core AMD EPYC machine, with the two commits in turn.

Both were built with 16 code units.

## 1. e24b8baa (0.2.0) against ddc919b7

Three runs each, with no warm-up. No build or run failed, and none is left out.

```sh
cd acceptance
r() { timeout 170 python "$@" >o.txt 2>e.txt || { echo "FAILED $? $*"; tail -c 250 e.txt; }; grep -E '^(\{|ok|FAIL)' o.txt; }
r bench.py nightly; r bench.py tasks latency; r actor_bench.py; r reference_data.py; r kept_results.py held chains --scale 0.25
```

### Every run, in order

| Figure | e24b8baa | ddc919b7 |
|---|---|---|
| nightly, s | 21.606, 19.901, 18.912 | 19.302, 20.692, 20.006 |
| nightly, share of the limit | 0.882, 0.879, 0.952 | 0.885, 0.891, 0.862 |
| empty tasks/s | 108641, 114164, 130580 | 125918, 84753, 111634 |
| lone call, median, µs | 136.7, 167.5, 121.5 | 141.5, 150.3, 145.7 |
| lone call, slowest 1%, µs | 380, 376, 333 | 361, 380, 353 |
| actor, pipelined/s | 231052, 247900, 225603 | 55164, 47889, 53062 |
| actor, one at a time/s | 8155, 8027, 9411 | 8581, 7498, 7247 |
| actor, n to n/s | 251269, 221305, 260733 | 156142, 128355, 132783 |
| actor's generator, items/s | 317324, 342897, 549051 | 244915, 200913, 247244 |
| task's generator, items/s | 286650, 281405, 441902 | 384375, 286353, 405456 |
| actors started/s | 369, 361, 397 | 420, 300, 380 |
| held/s (the script's median and range of three) | 282 (41 to 300), 282 (40 to 321), 298 (39 to 334) | 12 (12 to 12) each time |
| chains/s (the same) | 741 (531 to 831), 560 (502 to 729), 768 (529 to 784) | 918 (727 to 925), 851 (648 to 965), 619 (479 to 821) |
| reference data, submitting, µs | 14.05, 14.46, 10.34 | 31.8, 45.06, 39.99 |
| reference data, job, s | 2.49, 2.55, 2.44 | 3.14, 3.24, 3.22 |
| reference data, first call, s | 0.48, 0.50, 0.47 | 1.15, 1.22, 1.13 |
| reference data, times its limit | 1.25, 1.27, 1.22 | 1.57, 1.62, 1.61 |
| waiting for the host's CPUs, s | 7.46, 3.34, 1.06 | 0.80, 7.21, 1.43 |

### Notes

- Two rows are clearly worse than the earlier figures for c9e6b763, which come from another series with nearly the same figures for 0.2.0: pipelined actor calls (107,000 then, 53,000 now), and the job beside reference data (2.50 s then, 3.22 s now).
- The job beside reference data took 1.19 times its limit in the figures of 0.2.0. It now takes 1.61.
- `kept_results.py` differs between the commits only in its verdict and text. It measures the same thing.

## 2. 0da81b0d against ddc919b7

Seven runs each, with no warm-up. No build or run failed, and none is left out. The build and `r` are as above, and the command is `r bench.py tasks latency; r actor_bench.py`.

| Median (range) | 0da81b0d | ddc919b7 | Ratio | Ranges |
|---|---|---|---|---|
| empty tasks/s | 87,353 (68,012 to 99,487) | 77,576 (72,061 to 99,172) | 0.89 | overlap |
| lone call, median, µs | 159 (128 to 193) | 190 (138 to 229) | 1.19 | overlap |
| lone call, slowest 1%, µs | 415 (346 to 461) | 432 (350 to 641) | 1.04 | overlap |
| actor, pipelined/s | 102,929 (77,606 to 109,207) | 53,404 (49,740 to 55,309) | 0.52 | apart |
| actor, one at a time/s | 8,126 (6,569 to 8,665) | 6,602 (5,454 to 8,242) | 0.81 | overlap |
| actor, n to n/s | 179,981 (165,389 to 248,488) | 133,182 (106,927 to 151,699) | 0.74 | apart |
| actor's generator, items/s | 383,885 (310,087 to 519,416) | 221,065 (121,224 to 248,493) | 0.58 | apart |

| Every run, in order | 0da81b0d | ddc919b7 |
|---|---|---|
| empty tasks/s | 91074, 99487, 86099, 84308, 68012, 87353, 88416 | 94481, 99172, 88629, 74951, 77576, 72061, 73921 |
| lone call, median, µs | 138, 128, 131, 193, 165, 159, 166 | 152, 138, 229, 194, 206, 173, 190 |
| lone call, slowest 1%, µs | 346, 374, 417, 415, 411, 461, 431 | 418, 350, 489, 432, 641, 379, 523 |
| actor, pipelined/s | 109207, 95506, 107054, 105634, 102929, 94293, 77606 | 54096, 55309, 53388, 49740, 53404, 51946, 53720 |
| actor, one at a time/s | 7127, 8126, 8665, 7508, 8634, 8470, 6569 | 8242, 7541, 6602, 5454, 6631, 6178, 5917 |
| actor, n to n/s | 165389, 179147, 248488, 176904, 185788, 212992, 179981 | 106927, 133182, 151699, 132222, 141378, 119019, 146579 |
| actor's generator, items/s | 310087, 456779, 325405, 423922, 383885, 519416, 333357 | 221065, 216178, 121224, 219521, 225092, 243830, 248493 |

ddc919b7 itself ran 112,000 empty tasks a second in the first series and 78,000 in this one, so compare only within a series.
The first table therefore does not show that empty tasks have recovered: here they are no faster than at 0da81b0d.
No slowdown was traced to a commit.
