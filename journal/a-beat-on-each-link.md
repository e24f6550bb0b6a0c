# A beat on each link

## The problem

On 1,000 real nodes a driver pays about 100 µs for each *batch*, which is one read or write on a link, and half of that falls on its loop. A message costs it a few microseconds.
The model of the main job (`crates/sim/tests/fleet/one_job.rs`, with `CENSUS=1`) counted 0.40 batches for a call with 2 ms steps, and 0.82 with 20 ms. Most batches had one message.

All figures are the model's, on 1,000 nodes, from one run each, since it is deterministic. Its owner takes no time, so the times show only what waiting costs.

## The options

| Design | 2 ms: batches | Time | 20 ms: batches | Time |
|---|---|---|---|---|
| Before | 570,626 | 7.32 s | 279,932 | 8.93 s |
| Every link is written to at most every 100 ms, always, and windows hold 300 ms | 159,000 | 9.06 s | 143,000 | 10.50 s |
| Only work whose waiting costs nothing waits, and only under load | 188,577 | 7.38 s | 110,318 | 8.88 s |
| The same, and news waits six beats in place of four | | | 109,563 | 8.80 s |
| **The same, and tasks are packed while the driver submits** | **131,054** | **7.42 s** | **108,653** | **8.87 s** |

That is 0.092 and 0.318 batches for a call. With a slow owner and short chains (`DEPTH=3 CALLS=300000 STEP_MS=2 MESSAGE_US=15 CALLS_PER_MS=500`), batches fell from 605,044 to 141,490, and the time from 12.0 s to 11.9.
Its chains alone took 3.26 s against 2.83, which is the worst figure that I saw.

**A fixed beat makes every round trip wait.** A desk needs three in a row, so a phase of 32 ms took 602. So the chosen design lists what may wait, and everything else goes at once:

- A runner keeps its reports only while that submitter's attempts keep all its CPUs busy. At the end of a phase its queue runs dry, and it reports at once.
- An owner keeps attempts only while its driver is still submitting and every ready task has found room. The fleet then has CPUs to spare. A `get`, a `wait` or a pause of 5 ms sends them all.
- Nobody waits for news of copies.

Two designs were rejected on paper. A budget of writes for each second needs no rule for load, but would slow a job of short rounds (100 tasks, a `get`, and again) several times over.
An owner that always keeps attempts for a beat leaves a node idle whenever the second of its two chains is shorter than two beats, which I estimated at 8% with 20 ms steps.

**Packing.** With 2 ms steps the caller is the bound, so most nodes are idle, and each chain went to another of them. Waiting alone cannot join those writes. It also made nodes seem overloaded, so 5,155 recalls followed.
So while the driver submits, a node is given up to two beats of work in a row, and nothing is recalled until it has been queued for twice that.

**Tasks that wait for one node (not kept).** While a CPU is free elsewhere, a node is sent such tasks only one at a time, so that others can be stolen. An owner that is behind always has free CPUs.
[A patch](patches/a-beats-worth-for-one-node.patch) sends a node what it can finish within a beat, and recalls nothing sooner than that. Where all calls come at once to a slow owner
(`DEPTH=2 CALLS=250000 STEP_MS=2 MESSAGE_US=15 CALLS_PER_MS=20000 TURN_US=5000`), the stress phase took 3.96 s before the beat, **4.50 s with it**, and 3.58 s with the patch.
But once stretches stayed whole, the patch took the job with 20 ms steps from 8.76 s to 9.72. I did not try its two halves apart, and the first may be worth keeping.
Its first version ignored others' tasks on the node, and seed 721 of `--beats` had a task sent, recalled and sent there again for 38 s. Seed 78 showed [an open bug](bugs/beat-2-a-capped-account-hides-an-idle-node.md).

## The pace of the driver's loop

A caller that submits every 5 µs woke the loop for one call in five, and each turn polls the whole core. The trial slept for a millisecond, which also delays a `get` and the links on the loop's thread.
Now the loop sets its alarm for the next millisecond, and the caller wakes it sooner only with a full bite, or with a request that it waits for.

| 50,000 calls, two nodes, three runs in turn on a crowded machine | Before | After |
|---|---|---|
| Steps of chains: the loop's µs for a call | 4.5, 4.6, 5.7 | 2.3, 3.4, 3.1 |
| Its wakings for a call | 0.19, 0.19, 0.01 | 0.012, 0.012, 0.016 |
| The caller's µs | 5.9, 6.0, 5.9 | 5.4, 5.4, 5.3 |
| Empty tasks: the loop's µs for a call | 6.1, 4.3, 7.1 | 3.8, 4.0, 3.8 |

## What was not replaced

`send_unhurried`, `GATHER_FOR` and `FREE_WITHIN` remain, as the least waits of news when there is no beat. A beat that is zero on a quiet node cannot stand for them: a small cluster would send each `Free` alone.
They are now arguments of the one rule in `outbox.rs`.

## The trial's failures

- Seeds 63 and 249 were a bug that was there before: [an isolated attempt was recalled](bugs/beat-1-an-isolated-attempt-is-recalled.md).
- The model's panic with slow links, "nothing here should lead to Kill", was no bug of the product. An attempt was so late that it got a backup, and the loser of that race was killed
  (`Stop::EvenIfRunning` and `GiveUp`, 31 s into the job). The model had assumed that only a fault kills a worker.

## How it was tested

`tenure-sim run --beats` lowers the limits, so that plans of every kind set a beat. Of seeds 0 to 249 and 259 to 1,008, which ran with that patch, only 482 failed: a task that was handed over waits 26 s for a lease.
That seed is reported to fail with `--mixed` and no beat too. Seed 258 passes, but the oracle takes two minutes over it.
In the first 200 seeds, 1,179 attempts, 42,871 reports and 14,109 pieces of news waited under a beat, and a node was chosen for packing 114 times.
`acceptance/chaos.py` kept every promise both with the real limits, which its four nodes do not reach, and with a build in which four batches begin a beat of 100 ms.

## What stands in the way

- Together with whole stretches, 20 ms steps take 91,742 batches, or 0.27 for a call, where the goal is 0.25. The chains have 19,000 renewals of leases, each with an answer, and the stress phase has 20,500 batches for 12,300 calls.
- One batch costs the links' threads what it did. About two fifths of that is sleeping and waking, so a batch costs more as batches become rarer: 21 µs at 44,000 a second, and 85 at 4,500.
- These gains are counts from the model. [The real fleet](the-main-job-on-1000-cores.md) ran only with all the changes together.
