# The figures of 0.2.0 and of the stages after it

This was the manual's page on performance until 0.3.0, so "today" in it means an earlier commit. [The figures of 0.3.0](speed-at-0.3.md) replace it.

The main job is a nightly risk simulation, `acceptance/risk.py`: chains of short deterministic tasks, with a node killed part-way.
Its limit is the rate at which the surviving cores could run those tasks with no runtime at all.

```sh
python acceptance/bench.py nightly tasks latency
python acceptance/share.py
```

Each starts 8 nodes of 4 CPUs on one machine, with default settings, and checks every answer. These figures are from a 32-core AMD EPYC virtual
machine that ran nothing else. The two commits ran in turn, three times each. Each figure is the median, with the range.

| | c2763174 | 0.2.0, at 84688aed |
|---|---|---|
| `nightly`: million tasks an hour | 30.5 (25.2 to 33.3) | 32.5 (32.1 to 38.0) |
| `share.py`: share of the limit | 0.80 (0.80 to 0.80) | 0.89 (0.88 to 0.89) |
| The same with `--fault pause` | 0.81 (0.81 to 0.81) | 0.89 (0.89 to 0.89) |
| The same with `--task-ms 0.2` | 0.13 (0.12 to 0.14) | 0.50 (0.50 to 0.51) |
| `tasks`: empty tasks a second | 32,600 (25,800 to 35,300) | 131,000 (121,000 to 139,000) |
| `latency`: one call, median | 0.38 ms (0.38 to 0.46) | 0.11 ms (0.10 to 0.11) |
| `latency`: slowest 1% | 0.71 ms (0.69 to 0.85) | 0.29 ms (0.27 to 0.32) |

The machine's speed drifts by over 10%, so the ranges of the first row overlap, and the host took CPU time from the earlier commit's first run.
`share.py` takes the limit from the tasks' CPU time in the run itself, which removes that drift. Its timing slows short steps, above all in c2763174, which reaches about 0.27 without it.
A lone call is that quick only while about three of the cores that it may use are idle, since threads then poll briefly before they sleep.
Each call checks the caller's modules, so large ones [slow it down](#what-a-call-costs-its-caller), most of all in a container.

In another series of three, the first working version, 113c2480, ran 30.8 million tasks an hour (30.3 to 35.1), and 36ed07be ran 34.6 (34.1 to 39.3).

## Since 0.2.0

The other figures on this page are those of 0.2.0, and the fixes since then have a cost. These two commits ran in turn, three times each, on such a machine.
Both were built with 16 code units. Three runs do not settle a row whose ranges overlap.

| Script in `acceptance/`, and figure | 0.2.0 (e24b8baa) | 4f6e0a71 |
|---|---|---|
| `bench.py nightly`: seconds | 20.2 (20.0 to 22.6) | 20.6 (19.3 to 20.8) |
| `bench.py tasks`: empty tasks a second | 138,000 (136,000 to 148,000) | 96,000 (95,000 to 109,000) |
| `bench.py latency`: one call, median | 0.15 ms (0.12 to 0.15) | 0.16 ms (0.15 to 0.17) |
| `actor_bench.py`: pipelined calls a second | 228,000 (217,000 to 229,000) | 53,000 (51,000 to 53,000) |
| `actor_bench.py`: calls a second, one at a time | 8,600 (6,900 to 9,500) | 7,500 (7,500 to 7,900) |
| `kept_results.py held --scale 0.25`: kept results of 10 MB a second, behind 1 Gbit/s | 293 (103 to 307) | 12 (12 to 12) |
| `kept_results.py chains --scale 0.25`: the same for steps of chains | 763 (706 to 842) | 785 (604 to 862) |
| `reference_data.py`: submitting a call | 14 µs (14 to 19) | 42 µs (38 to 45) |
| `reference_data.py`: the whole job | 2.47 s (2.45 to 2.48) | 3.21 s (3.15 to 3.23) |

Each cell gives the median and the range, with no warm-up. The journal has [every run](costs-of-the-fourth-stage.md).
Compare only within a series. With a node killed, today's main job reaches 0.87 of its limit (0.87 to 0.88), and 0.48 with steps of 0.2 ms (0.47 to 0.49). One driver gets 118,000 empty tasks a second (113,000 to 146,000), and a lone call takes 0.13 ms (0.13 to 0.15). Those are medians of three runs of `share.py` and `bench.py` on 32 cores.
A held result that is kept now crosses the driver's link before it is ready, so that link bounds the job.
A task's changes [are undone in place](../docs/state.md). On two CPUs of a busy machine, 100 tasks that each filled a module's memo took 0.005 s. A change that cannot be undone costs a worker, which was about 18 ms a task there, and 0.6 s beside pandas and SciPy.

## What a call costs its caller

`acceptance/call_cost.py` gives the CPU time of the calling thread. Each figure is the median of three runs on a 32-core virtual machine.

| Microseconds for each call | With `userfaultfd` | In a container |
|---|---|---|
| An empty task, or an actor's call | 3.3 | 3.3 |
| A step of a chain | 4.3 | 4.3 |
| A call with a tuple as its argument | 26 | 26 |
| A call beside 100,000 objects in a module | 75 | 400 |
| A call beside an array of 80 MB in a module | 13 | 240 |

The first three rows do not depend on `userfaultfd`, and were measured without it. The worker's check after each task costs about as much as the last two.
A driver's calls are quickest if their arguments are numbers, short texts and handles. The journal has the ranges, for [calls](repeating-a-call.md) and for [the check](the-check-in-a-container.md).

## Against Ray

In one run on that machine, `acceptance/breadth.py` timed 104 ways of calling both runtimes on one node. By the geometric mean, tenure was 10.1 times as fast as Ray 2.61. It was slower in five.

| Milliseconds | tenure | Ray |
|---|---|---|
| Importing 100 modules, and the first call | 942 | 171 |
| The same for a module of 100,000 objects | 617 | 242 |
| The same for a module with a table of 80 MB | 88 | 41 |
| `put` of 200 MB | 18 | 8 |
| A frame of a million rows, to a task and back | 21.1 | 20.7 |

tenure checks those modules and computes those values' checksums, and Ray does neither.
[The acceptance suite](../acceptance/README.md) has the main job's figures for Ray and Dask. tenure passes all 34 of its fault scenarios, and Ray passes 19.

## Other jobs

Each of these scripts in `acceptance/` ran once on that machine.

| Command | Result |
|---|---|
| `reference_data.py` | A job beside 50,000 objects takes 1.19 times its limit in 0.2.0. A fifth of that job took 4.4 times when each call read all of them. |
| `batches.py rate --nodes 2 --cpus 4` | `f.map` runs 3.2 to 7.3 million floats a second, and 1.1 to 1.7 million dataclasses. |
| `batches.py quantlib --nodes 2 --cpus 4` | A QuantLib book takes 1.09 to 1.16 times as long as with no repeated builds. |
| `overnight.py overhead --seconds 20` | The main job takes 31 to 36 s with checkpoints, and 30 to 33 s without. The medians differ by 6%. |

## On many machines

One job ran on 2,000 nodes with a core each, on 250 machines, of which 12 were killed. Each row is one run of `acceptance/anatomy`, and every answer was right.

| Steps | Calls | Seconds | Limit | What bounds it |
|---|---|---|---|---|
| 2 ms | 11 million | 497 | 13.6 | The driver's loop handles about 22,000 calls a second, so most cores are idle. |
| 200 ms | 550,000 | 99 | 63 | The largest input takes 9 s to reach the nodes, and some long chains start last. |

The journal has [each phase's times, and the method](where-the-time-goes.md).

`acceptance/nights.py` ran 1,000 jobs on 4,032 nodes, which shared 48 machines of 8 cores in three sites 80 ms apart. Three machines were destroyed, and three were cut off.
Every answer was right, and no live node was declared dead. The jobs reached 0.59 of the limit, and the slowest 1% of a small job's calls took 1.7 s. That is one run.
The journal has [the method, and a run that lost a whole site](four-thousand-nodes.md), and earlier runs of [other shapes of job](other-shapes.md).
