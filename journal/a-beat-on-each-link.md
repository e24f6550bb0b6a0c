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

## What was not replaced

`send_unhurried`, `GATHER_FOR` and `FREE_WITHIN` remain, as the least waits of news when there is no beat. A beat that is zero on a quiet node cannot stand for them: a small cluster would send each `Free` alone.
They are now arguments of the one rule in `outbox.rs`.

## The trial's failures

- Seeds 63 and 249 were a bug that was there before: [an isolated attempt was recalled](bugs/beat-1-an-isolated-attempt-is-recalled.md).
- The model's panic with slow links, "nothing here should lead to Kill", was no bug of the product. An attempt was so late that it got a backup, and the loser of that race was killed
  (`Stop::EvenIfRunning` and `GiveUp`, 31 s into the job). The model had assumed that only a fault kills a worker.
