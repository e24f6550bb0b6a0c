# The Baseline, the latest, and Ray

The Baseline is commit **113c248**, the first that ran the main job from start to finish.

**The main job and an empty task are at least as fast as they were then, and lending is twice as fast.** The Baseline already
had the levers that matter to the main job. What came after added bounded lineage, fair shares, slow-node scoring and
observation, and for a while an empty task cost a quarter more. [task-cost.md](task-cost.md) says how that was won back.

Every run is given, in order, with the two commits in turn.

## Release 0.1.0

On a 32-core AMD EPYC virtual machine, with seeds 981 to 983. Every answer was right, and `nightly` leaked nothing. The CPUs
waited for their host 15, 11 and 1 s in the Baseline's rounds, and 58, 18 and 3 s in the other's, which were twice as long.
The limit is measured anew in each run and moves by up to a fifth, so a share over 0.9 is partly luck.

**Bold marks the rows whose ranges do not overlap, and we claim no other gain.** All are gains but `neighbour`'s p50, which is
a small loss. The two bold shares are weak evidence, since the seconds beside them do overlap.

| | Baseline | 5ffe0d1 | Ray 2.61, earlier |
|---|---|---|---|
| `nightly`, seconds | 21.7, 21.7, 19.4 | 19.1, 21.9, 18.6 | 97.9, 100.7, 103.2 |
| the same, million tasks an hour | 29.3, 29.5, 32.7 | 33.2, 29.3, 34.1 | 6.5, 6.4, 6.1 |
| the same, share of the limit | 0.83, 0.89, 0.90 | 0.90, 0.90, 0.90 | 0.18, 0.18, 0.17 |
| `--fault none`, seconds | 20.2, 20.2, 17.3 | 17.2, 18.6, 15.8 | |
| the same, share | 0.85, 0.84, 0.91 | **0.95, 0.95, 0.99** | |
| `--task-ms 0.2`, seconds | 4.19, 4.00, 3.57 | 3.43, 3.63, 3.25 | |
| the same, share | 0.500, 0.497, 0.518 | **0.562, 0.522, 0.564** | |
| `--task-ms 50 --scale 0.1`, share | | 0.91, 1.00, 0.98 | |
| `--fault pause`, seconds | | 23.4, 21.4, 20.0 | |
| the same, share | | 0.86, 0.81, 0.87 | |
| `tasks`, thousands a second | 277, 313, 323 | 320, 343, 352 | 4.3, 5.1, 4.6 |
| `latency` p50, µs | 283, 281, 241 | 257, 242, 248 | 3,607, 3,316, 3,891 |
| `latency` p99, µs | 619, 851, 440 | 465, 502, 567 | 5,179, 4,967, 5,659 |
| `chain`, µs a link | 157, 138, 144 | 140, 155, 136 | 4,073, 3,824, 5,607 |
| `broadcast`, s | 0.55, 0.56, 0.55 | **0.53, 0.36, 0.38** | 0.67, 0.69, 0.72 |
| `startup`, s | 0.18, 0.23, 0.15 | 0.15, 0.17, 0.19 | 3.15, 3.13, 3.15 |
| `neighbour` p50, ms | 6.24, 6.02, 6.00 | **6.69, 6.78, 6.25** | 513, 414, 509 |
| `neighbour` p99, ms | 25, 28, 20 | 29, 25, 26 | 623, 741, 694 |
| `owner`: create, s | 6.0, 5.8, 5.2 | 5.8, 4.8, 5.5 | 595, 552, 536 |
| `owner`: lend, s | 7.9, 7.9, 6.6 | **3.9, 3.4, 3.5** | cut off, 67, 60 |
| `owner`: reclaim, s | 3.6, 3.6, 3.1 | **2.1, 2.3, 1.9** | cut off, 16, 16 |
| `owner`: driver's bytes for each | 354, 354, 355 | **306, 305, 306** | 3,194 |

A pause ran 3.2, 4.0 and 2.6 s over its limit, and a kill 2.0, 2.2 and 1.8 s. Only 5ffe0d1 is built as one code unit, which
[would speed up the Baseline too](task-cost.md#compiler-settings). Three small fixes came after it. With the first two, 0ad80c9 and eaa7c02,
one run gave 18.6 s and 0.96 for `nightly`, and 334,000 for `tasks`. The third, 6dfd28f, was not timed.

Ray's figures are from earlier runs, on other machines of the same kind. Its `nightly` ran in turn with commit 5a3cb82, which
took 21.0, 20.0 and 20.7 s. Its `owner` had a machine to itself, and we stopped its first run at 690 s.

The rest of this file is from earlier commits.

## Before the cost of a task was won back

On the same kind of machine, with seeds 951 to 953. The CPUs waited 78, 3 and 2 s in the Baseline's rounds, and 24, 18 and 5 s
in the other's. Here bold marks the losses.

| | Baseline | 6aaff3d |
|---|---|---|
| `nightly`, seconds | 24.5, 20.4, 19.3 | 21.9, 18.9, 18.0 |
| the same, share of the limit | 0.83, 0.85, 0.85 | 0.86, 0.86, 0.95 |
| `--fault none`, share | 0.83, 0.91, 0.87 | 0.92, 0.92, 0.87 |
| `--task-ms 0.2`, share | 0.51, 0.54, 0.54 | 0.55, 0.52, 0.59 |
| `--task-ms 50 --scale 0.1`, share | | 0.94, 0.94, 1.01 |
| `--fault pause`, seconds | | 19.6, 19.1, 17.6 |
| `tasks`, thousands a second | 276, 305, 295 | **253, 194, 235** |
| `latency` p50, µs | 293, 240, 263 | 295, 291, 293 |
| `latency` p99, µs | 493, 390, 455 | **527, 552, 537** |
| `chain`, µs a link | 144, 139, 131 | **147, 148, 146** |
| `broadcast`, s | 0.63, 0.56, 0.55 | 0.40, 0.61, 0.39 |
| `startup`, s | 0.16, 0.14, 0.15 | 0.15, 0.18, 0.17 |
| `neighbour` p99, ms | 27, 22, 23 | 24, 30, 24 |
| `owner`: create, s | 6.1, 5.1, 5.6 | **8.2, 7.9, 7.0** |
| `owner`: lend, s | 6.1, 6.5, 6.4 | **7.9, 8.4, 8.1** |
| `owner`: reclaim, s | 3.2, 3.2, 3.4 | 3.3, 3.2, 2.8 |
| `owner`: driver's bytes for each | 354 | **388** |

## The main job, with a node killed

On a 32-core Intel virtual machine that ran nothing else, with seeds 801 to 803. The limit is measured anew in each
run, and moved by a tenth between them.

| | Baseline | f50052c | Ray 2.61, seed 803 only |
|---|---|---|---|
| seconds | 18.2, 16.8, 17.0 | 17.4, 18.0, 18.1 | 99.2 |
| share of the limit | 0.81, 0.86, 0.87 | 0.78, 0.79, 0.83 | 0.15 |
| million tasks an hour | 34.9, 38.0, 37.6 | 36.5, 35.4, 35.4 | 6.4 |

## The other benchmarks

On a 32-core AMD EPYC virtual machine, with seeds 701 to 703. **Its host took the CPUs away for long spells:** they
waited 5, 25 and 678 s during the Baseline's three rounds, and 156, 2,014 and 1,380 s during the other's. So these
runs cannot rank the two commits on anything that fills the cores.

| | Baseline | 22ebf47 | Ray 2.61 |
|---|---|---|---|
| `nightly`, share of the limit | 0.83, 0.87, 0.54 | 0.78, 0.87, 0.71 | |
| `nightly --fault none` | | 1.02, 0.60, 0.65 | |
| `nightly --task-ms 0.2` | 0.55, 0.47, 0.38 | 0.51, 0.32, 0.39 | |
| `tasks`, thousands a second | 347, 313, 255 | 304, 267, 282 | 4.9 |
| `latency` p50, µs | 257, 286, 279 | 275, 334, 283 | 3,848 |
| `latency` p99, µs | 443, 542, 425 | 480, 855, 416 | 5,954 |
| `chain`, µs a link | 132, 138, 155 | 158, 150, 137 | 4,416 |
| `broadcast`, s | 0.57, 0.59, 0.59 | 0.41, 0.47, 0.37 | 0.64, 0.89, 0.64 |
| `startup`, s | 0.17, 0.19, 0.15 | 0.18, 0.19, 0.18 | 3.1 |
| `owner --scale 0.1`: create, lend, reclaim, s | 0.55, 0.45, 0.47 | | |

Ray's single figures are one run at `--scale 0.3`. A share above 1 means that the limit was measured in a slow spell.
Ray's `nightly` and `owner` failed here, most likely because `grpcio` was not installed: the suite reads Ray's
stores through it, and `requirements.txt` does not list it.

On a quiet machine of the same kind, commit 972691f reached 0.89 with a kill and 0.86 with no fault, and 0.43 to
0.53 with 0.2 ms steps.

## The longer runs

Commit 7af0936 alone, on the AMD machine, whose CPUs waited 30 to 237 s in each round.

| | Measured | Target |
|---|---|---|
| `nightly --fault pause`, share of the limit | 0.87, 0.90, 0.86 | |
| the same, seconds over the limit | 3.0, 2.3, 3.5 | at most 3 more than with a kill, which was not run beside it |
| `nightly --task-ms 50 --scale 0.1` | 0.86, 0.76, 0.90 | 0.85 |
| `owner`: create, s | 6.5, 9.7, 7.9 | a fifteenth of Ray's, for which the suite gives 511 |
| `owner`: reclaim, s | 4.5, 4.4, 3.7 | 10 |
| `owner`: driver's bytes for each result | 367, 366, 366 | 500 |
| `neighbour`: p50 and p99, ms | 8.6 and 34 | p99 under 50 |
