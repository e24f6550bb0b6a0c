# The main job of 0.3.0 on real machines

## The questions

1. What share of its limit does the main job reach on about 1,000 real cores, with 20 ms steps and a twentieth of the machines lost? That goal has never been run.
2. What does it reach on 192 cores with 2 ms steps? [The last figure](where-the-time-goes-with-stretches.md) is one run, on hosts that took 44% of the driver's machine.
3. Do [the links' threads](owner-threads.md) gain anything there? If they do not, they go.

One machine cannot tell, since 32 cores do not keep the owner busy. The goals name the sizes, so the cluster starts with 24 machines of 8 cores and one for the driver, and grows to 125 only if those runs work.
Nothing here needs 2,000 cores. The expected answers are computed beforehand on one machine, so that the cluster does not wait for them.

## The answers

**Both goals of 0.88 are missed, and the links' threads stay.** Every answer was right.

The build is 33d59f8f, with a variable that sets the number of the links' threads. Each machine is one node of 8 CPUs, and the head shares the driver's machine.
The links are tunnels with a round trip of about 3 ms, and they use the machines' own cores. The script is `on_machines.py`, [patched](patches/on-machines-with-known-answers.patch) to read its expected answer from a file.
So the array work in the limit, which is under 1% of it, was timed on another machine.

| 192 cores, 2 ms steps, 1,056,379 calls, no fault, in turn | Three threads for links, the default | None |
|---|---|---|
| Seconds | 23.9, 23.1, 22.7 | 25.2, 24.1, 25.2 |
| Share of the limit, which was 14.9 to 15.7 s | 0.66, 0.64, 0.68 | 0.61, 0.62, 0.62 |
| The owner's loop, in µs a call | 17, 16, 16 | 19, 18, 16 |
| The links' threads, in µs a call | 8, 8, 8 | |
| The caller, in µs a call | 9, 7, 8 | 6, 7, 7 |
| CPU seconds that the host took from the driver's machine | 12, 17, 10 | 2, 7, 53 |

The threads gain about 7%, and the ranges do not overlap. They cost the driver a third more CPU. We had expected to revert them.

| 1,000 cores, 20 ms steps, 2,749,270 calls, 6 of 125 nodes killed half-way | First run | Second run |
|---|---|---|
| Seconds, and the limit | 114.0 and 81.1 | 102.0 and 79.3 |
| Share of the limit | 0.71 | 0.78 |
| The owner's loop, the links' threads and the caller, in µs a call | 30, 19, 10 | 27, 18, 9 |
| Share of the driver's machine that its host took | 38% | 27% |
| The driver's memory | 1.0 GB | 1.0 GB |

The larger job has 100 scenarios for each core, which is half the script's default, so that the cluster was held for less time. A job twice as long would spend less of its time on its tails.
The kill is a SIGKILL of the node's process, so its peers see their connections close. It is not a silent loss.

## What stands in the way

The owner's loop ran for 0.72 to 0.74 of a core in both jobs. In the larger one its host took another quarter or more of the machine, so the loop was probably saturated. That was not profiled.
The limit of that job needs 34,000 calls a second, which is 29 µs a call, and the loop took 27 to 30. A call costs it more than in the smaller job. We guess that longer steps make shorter stretches, and that more links make smaller batches.
So one job on these machines can feed about 130 cores with 2 ms steps, and about 750 with 20 ms steps.

The cluster was held for about 13 minutes, and cost 147 core-hours.
