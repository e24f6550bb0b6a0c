# What the fixes cost

The fixes in [bugs](bugs) were timed against d808c23, the commit before them. Each page there gives its own fix's cost. No speed work was done.

```sh
python acceptance/bench.py nightly tasks latency --seed SEED
python acceptance/nights.py --jobs 30 --nodes 64 --cpus 1 --seed SEED
```

The two commits ran in turn, three times each, on a 32-core AMD EPYC virtual machine that ran nothing else. Every run is given, in order.
Every answer was right.

## At 059d5603, with most of the first 67 fixed (seed 5)

| | d808c23 | 059d5603 |
|---|---|---|
| `nightly`: million tasks an hour | 29.4, 32.0, 36.7 | 28.4, 33.4, 36.2 |
| the same, as a share of the limit | 0.88, 0.89, 0.86 | 0.86, 0.85, 0.83 |
| `tasks`: thousand a second | 245, 284, 324 | 242, 222, 245 |
| `latency` p50, ms | 0.31, 0.27, 0.25 | 0.29, 0.30, 0.31 |
| `latency` p99, ms | 0.54, 0.55, 0.47 | 0.54, 0.50, 0.53 |
| `nights.py`: seconds | 105, 94, 79 | 100, 81, 86 |
| the same, as a share of the limit | 0.87, 0.83, 0.85 | 0.81, 0.82, 0.79 |

## At 0b10be32 (seed 6)

This commit also has leases ([K5](bugs/K5-attempts-that-a-cut-held-up.md)), checks of workers' requests ([H35](bugs/H35-requests-that-stop-a-node.md)),
and a look at a function's variables on each call ([W30](bugs/W30-variables-of-the-first-call.md), [W17](bugs/W17-changes-to-modules.md)).

**The host kept the machine waiting during the second run of each**: for 2,099 and 548 CPU seconds, against 2 to 42 in the others.

| | d808c23 | 0b10be32 |
|---|---|---|
| `nightly`: million tasks an hour | 29.2, 15.4, 36.8 | 28.3, 17.3, 30.7 |
| the same, as a share of the limit | 0.90, 0.48, 0.97 | 0.88, 0.54, 0.78 |
| `tasks`: thousand a second | 252, 172, 311 | 139, 151, 194 |
| `latency` p50, ms | 0.30, 0.33, 0.25 | 0.30, 0.36, 0.34 |
| `latency` p99, ms | 0.52, 0.72, 0.46 | 0.57, 0.80, 0.56 |
| `nights.py`: seconds | 107, 152, 91 | 98, 89, 95 |
| the same, as a share of the limit | 0.78, 0.73, 0.79 | 0.98, 0.75, 0.82 |

Empty tasks are about 40% slower. Which of the later fixes costs what was not measured. The main job was slower in both undisturbed runs, by 3% and 17%,
which is within what d808c23 itself varies. `nights.py` shows no difference.

## At 3c56022e (seed 7)

The host kept the machine waiting for 94 CPU seconds in the first run of d808c23, and for 1 to 12 in the others.

| | d808c23 | 3c56022e |
|---|---|---|
| `nightly`: million tasks an hour | 25.1, 32.2, 37.2 | 34.3, 33.0, 31.7 |
| the same, as a share of the limit | 0.80, 0.82, 0.85 | 0.95, 0.84, 0.87 |
| `tasks`: thousand a second | 190, 264, 273 | 239, 190, 161 |
| `latency` p50, ms | 0.34, 0.28, 0.26 | 0.30, 0.36, 0.31 |
| `latency` p99, ms | 0.67, 0.51, 0.46 | 0.51, 0.62, 0.58 |
| `nights.py`: seconds | 108, 88, 83 | 79, 86, 104 |
| the same, as a share of the limit | 0.79, 0.83, 0.88 | 0.83, 0.77, 0.74 |

By the medians, empty tasks are 28% slower and a call takes 8% longer. The main job and `nights.py` take as long as before. The ranges overlap in every row.
Two small changes to the core came later: [P3b](bugs/P3b-imports-for-a-kept-cpu.md), and one to [K20](bugs/K20-repeat-behind-two-silent-drivers.md).

These benchmarks have no large globals. A program that has them can be a hundred times slower to submit, because each call now reads them
([W37](bugs/W37-large-values-changed-in-place.md#review)).

## At 426ca445 (seed 8)

Each call now also looks at its function's parts ([W21b](bugs/W21b-constant-defaults.md)) and at the caller's settings and variables
([W112](bugs/W112-what-a-child-misses.md), [W169](bugs/W169-surroundings-of-the-driver.md)). `nights.py` was not run.
The host kept the machine waiting for about 30 CPU seconds in the first run of each, and for 1 to 7 in the others.

| | d808c23 | 426ca445 |
|---|---|---|
| `nightly`: million tasks an hour | 30.1, 32.0, 30.2 | 26.8, 31.2, 29.4 |
| the same, as a share of the limit | 0.96, 0.90, 0.86 | 0.83, 0.85, 0.90 |
| `tasks`: thousand a second | 275, 255, 279 | 80, 92, 100 |
| `latency` p50, ms | 0.28, 0.28, 0.29 | 0.39, 0.32, 0.33 |
| `latency` p99, ms | 0.48, 0.45, 0.54 | 0.66, 0.54, 0.62 |

**Empty tasks are three times slower**, which is 7 µs more for each, and a call takes 17% longer. Which fix costs what was not measured.
The main job is 3% slower by the medians, and its ranges overlap.

## At 1c5f3fdb (seed 8)

`nights.py` was not run. The host kept the machine waiting for 30 CPU seconds in the first run of d808c23, and for 6 to 17 in the others.

| | d808c23 | 1c5f3fdb |
|---|---|---|
| `nightly`: million tasks an hour | 25.9, 31.2, 30.0 | 29.7, 29.0, 27.5 |
| the same, as a share of the limit | 0.81, 0.91, 0.87 | 0.90, 0.83, 0.86 |
| `tasks`: thousand a second | 199, 277, 230 | 71, 63, 76 |
| `latency` p50, ms | 0.30, 0.29, 0.32 | 0.34, 0.39, 0.36 |
| `latency` p99, ms | 0.70, 0.55, 0.69 | 0.62, 0.71, 0.64 |

Empty tasks are 3.2 times slower, which is 10 µs more for each, and a call takes 19% longer. The main job is 3% slower by the medians, and its ranges overlap.

## At 284792d2, the last change to the runtime (seed 9)

**The host kept the machine waiting for 321 CPU seconds in the first run of d808c23**, and for 2 to 28 in the others. That widens d808c23's ranges.

| | d808c23 | 284792d2 |
|---|---|---|
| `nightly`: million tasks an hour | 24.0, 32.1, 34.7 | 27.2, 33.5, 32.3 |
| the same, as a share of the limit | 0.78, 0.88, 0.91 | 0.84, 0.90, 0.90 |
| `tasks`: thousand a second | 176, 216, 277 | 68, 73, 72 |
| `latency` p50, ms | 0.34, 0.29, 0.25 | 0.37, 0.38, 0.33 |
| `latency` p99, ms | 0.78, 0.48, 0.43 | 0.70, 0.62, 0.57 |
| `nights.py`: seconds | 121, 97, 92 | 107, 92, 102 |
| the same, as a share of the limit | 0.80, 0.78, 0.80 | 0.80, 0.79, 0.74 |

**Empty tasks are three times slower**, which is 9 µs more for each. A call takes 25% longer, and 30% at p99. The main job and `nights.py` differ by less than their runs do.
These benchmarks do not use Dask, whose graphs now [start their own workers](bugs/W330-graphs-that-share-workers.md#cost).

## At 94e7b82d, against e9aff426 (seed 10)

This has the first fixes of the bugs from R1 on, without their last mends. The host kept the machine waiting for under 1 CPU second in each run.

| | e9aff426 | 94e7b82d |
|---|---|---|
| `nightly`: million tasks an hour | 33.4, 32.4, 34.8 | 35.6, 31.8, 33.4 |
| the same, as a share of the limit | 0.83, 0.75, 0.92 | 0.90, 0.81, 0.88 |
| `tasks`: thousand a second | 72, 67, 89 | 68, 68, 57 |
| `latency` p50, ms | 0.33, 0.37, 0.34 | 0.35, 0.39, 0.37 |
| `latency` p99, ms | 0.63, 0.64, 0.58 | 0.56, 0.67, 0.67 |

The main job's median is the same. Empty tasks are 6% slower and a call takes 8% longer, and all the ranges overlap.
These benchmarks return only trusted values, and cancel nothing. So they do not show what [a second copy](doubted-results.md#cost) or [a cancel](bugs/R18-interrupted-worker.md#cost) now costs.

## At cd9a71c2, against e9aff426 (seed 10)

This adds the patches for modules, and the other fixes up to R137. The host kept the machine waiting for under 1 CPU second in each run.

| | e9aff426 | cd9a71c2 |
|---|---|---|
| `nightly`: million tasks an hour | 36.7, 37.1, 38.9 | 34.6, 38.6, 36.2 |
| the same, as a share of the limit | 0.91, 0.90, 0.90 | 0.81, 0.87, 0.79 |
| `tasks`: thousand a second | 77, 65, 90 | 41, 51, 45 |
| `latency` p50, ms | 0.33, 0.32, 0.33 | 0.37, 0.37, 0.36 |
| `latency` p99, ms | 0.57, 0.54, 0.57 | 0.71, 0.64, 0.67 |

**Empty tasks run at 58% of their rate**, and a call takes 14% longer. The main job's median is 2% lower, within its range, but its share of the limit is lower in every run.
The benchmarks' modules are small. [Each call pays for all that a job's modules hold](bugs/R41-routes-to-a-modules-setting.md#cost).

## At 41e8e9c3, against e9aff426 (seed 10)

This adds the patches for pools, the mirrors, and the other fixes up to R163. The host kept the machine waiting for 3 to 35 CPU seconds in each run, and both commits were slower than in the runs above.

| | e9aff426 | 41e8e9c3 |
|---|---|---|
| `nightly`: million tasks an hour | 25.7, 30.9, 28.1 | 27.8, 26.8, 28.1 |
| the same, as a share of the limit | 0.80, 0.89, 0.84 | 0.85, 0.83, 0.83 |
| `tasks`: thousand a second | 63, 56, 64 | 26, 25, 41 |
| `latency` p50, ms | 0.36, 0.39, 0.40 | 0.41, 0.41, 0.40 |
| `latency` p99, ms | 0.63, 0.82, 0.74 | 0.82, 0.77, 0.77 |

**Empty tasks run at 41% of their rate**, by the medians. Which fix costs what was not measured. A call takes 3% longer, and the main job's median is 1% lower, within its range.
Nothing spills in these benchmarks, so they do not show what [a mirror](bugs/K40-put-on-a-damaged-disk.md) costs.

## At 41db718b, against e9aff426 (seed 10)

This adds the fixes up to R195. The host kept the machine waiting for 2 to 21 CPU seconds in each run.

| | e9aff426 | 41db718b |
|---|---|---|
| `nightly`: million tasks an hour | 25.7, 27.4, 27.3 | 26.8, 27.6, 29.6 |
| the same, as a share of the limit | 0.82, 0.84, 0.82 | 0.82, 0.84, 0.84 |
| `tasks`: thousand a second | 65, 72, 64 | 27, 35, 33 |
| `latency` p50, ms | 0.45, 0.39, 0.36 | 0.53, 0.46, 0.42 |
| `latency` p99, ms | 0.80, 0.75, 0.65 | 1.02, 0.82, 0.76 |

**Empty tasks run at 50% of their rate**, by the medians, and a call takes 17% longer. The main job has the same share of its limit.
These benchmarks do not show the costs of [Numba's second copies](bugs/R14-cores-are-part-of-the-platform.md) or of [tasks that move](bugs/R169-a-task-that-moves.md).
