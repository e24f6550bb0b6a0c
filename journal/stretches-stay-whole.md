# A stretch stays whole between its node and its owner

## The problem

A [stretch](stretches-and-bundles.md) saves its owner work only while it is one entry. The model's census of the main job showed three things that undid that on a large fleet.

- **A recall split it for good.** On 1,000 nodes with 20 ms steps, 1,185 recalls had 68,902 steps sent again singly, each with its own `Run`, `Ended` and `Free`.
- **The report after 250 ms cut it** into 2.7 pieces. Each had an entry, and many had a replica.
- **Leases and pings** took their own reads and writes.

## How it was measured

The figures are those of the chains' phase in `crates/sim/tests/fleet/one_job.rs`, before links had [a beat](../docs/design/messages.md). A *batch* is one read or write by the owner.
The model is deterministic, so each case ran once. The machine's load was between 40 and 150, so trust the counts over the CPU times.

| Case | Settings, besides `CENSUS=1 REPLAYS=1 RECIPE_MIB=128` |
|---|---|
| Short | `NODES=1000 CALLS=329000 STEP_MS=20` |
| Long | `NODES=125 CALLS=330000 STEP_MS=20` |
| 2 ms | `NODES=250 CALLS=342000 STEP_MS=2` |
| Slow links | `NODES=250 CALLS=82000 STEP_MS=20 LINK_MB_S=100 MESSAGE_US=30 TURN_US=200` |
| Idle fleet | `NODES=1000 CALLS=700000 STEP_MS=2 CALLS_PER_MS=100 TURN_US=1000 RECIPE_MIB=1024` |

Each cell has the table uses for a step, the batches for a step, and the phase's seconds.

| | Short | Long | 2 ms | Slow links | Idle fleet |
|---|---|---|---|---|---|
| Before | 100, 0.64, 8.10 | 50, 0.38, 51.07 | 41, 0.19, 3.68 | 244, 1.69, 31.7 | 64, 0.28, 7.16 |
| Whole recalls, and fewer reports and pings | 50, 0.44, 8.14 | 41, 0.25, 50.99 | 40, 0.18, 3.68 | 81, 0.98, 31.2 | 43, 0.26, 7.16 |
| **And one look-up for each hold (kept)** | **43, 0.44, 8.14** | **34, 0.25, 50.99** | **33, 0.18, 3.68** | **73, 0.98, 31.2** | **36, 0.26, 7.16** |
| Not kept: whole recalls, and fetching ahead for one stretch | 50, 0.48, 8.18 | 48, 0.37, 51.65 | 37, 0.17, 3.83 | 58, 1.12, 31.5 | |
| The same, with fewer reports and pings | 43, 0.36, 8.22 | 40, 0.24, 51.61 | 37, 0.16, 3.83 | 50, 0.70, 31.5 | |

By the last two rows, the fewer reports and pings take 26% off the batches of the short job, 35% off the long one's and 6% with 2 ms steps. The look-ups save 7 table uses.

The core's µs for a step were then timed in replays on 250 nodes, three times each in turn. Each figure is the best of seven replays.

| | Before | Whole recalls, fewer reports and pings | And the look-ups |
|---|---|---|---|
| 82,000 calls of 20 ms | 5.50, 5.53, 5.99 | 2.64, 2.75, 2.80 | 2.52, 2.60, 2.60 |
| 170,000 calls of 2 ms | 1.88, 1.90, 1.98 | 1.82, 1.86, 1.94 | 1.74, 1.77, 1.89 |

With the beat, the short job's chains take 41 table uses and 0.21 batches a step, and all its phases 0.27 batches a call, where the beat alone gave 0.32. Leases, pings and loads have 1,860 batches a second to themselves, where they had 4,480.
On 20 real nodes with 30 ms steps, every value was right and every step was counted exactly once, with no fault, with two nodes killed, and with one frozen. The driver's CPU time on real nodes was not measured for these changes by themselves.

## Whole recalls

A queued attempt and its followers have never begun, so the runner hands them back with one `StepsHandedBack` for each stretch. The owner vets the range as it does that of `StepsEnded`.
If the steps are still one task, it counts as never having been sent. If the owner has split them meanwhile, each ends singly, as before. No other `HandedBack` counts as unsent, since a killed worker gives that outcome too.

The last stretch of a lane is handed back first. In the other order the owner would split it, as it does whatever follows an attempt that has no outputs.

## Fetching ahead for one stretch lost

Each lane that waits for an input opens its node's window, up to 16 for each CPU, and most of those chains were later recalled. The trial limited that to one.
It was built for stretches alone, so that a shuffle's single tasks kept their 16, and it is in [a patch](patches/fetch-ahead-for-one-stretch.patch).

| Stretches that may fetch | 1 | 2 | 4 | 16 |
|---|---|---|---|---|
| Short job: batches for a step | 0.36 | 0.37 | 0.38 | 0.44 |
| Long job: the same | 0.24 | 0.24 | 0.24 | 0.25 |
| Long job: seconds | 51.61 | 51.49 | 51.38 | 50.99 |
| Half as long, with three other seeds | 26.44, 26.48, 26.38 | | 26.26, 26.16, 26.12 | 25.96, 25.86, 25.90 |
| 2 ms: seconds | 3.83 | 3.81 | 3.79 | 3.68 |

**The limit made every job longer, by up to 0.65 s.** The likely cause is that a node which waits for the 200 MB curve can run the first steps of 16 chains meanwhile, and not of one.
The batches that it saves are those of the start, and once recalls are whole they are only 3% of a long job's. The study had not reported this cost, and I first took it for the noise of the tail.

## Reports and pings

An owner that has attempts on more than 16 nodes says so in each `Lease`. Three things then change.

| Change | What keeps it safe |
|---|---|
| Values are reported every 2 s. | Digests still travel with the next reported value, and in order. Steps that are three times as slow as expected are reported after 250 ms, as is a value that a slow step keeps waiting. |
| `StepsReturned` goes with each request for a lease. | It only adds to the job's progress. A step that is counted and then lost is not counted again. |
| A request for a lease stands for the ping, and goes early along with an outcome. | The ping comes once the last request is 550 ms old. Silence still counts from the last message, so a loss is suspected after 1.2 s as before. |

**The first version did this on every cluster, and that was wrong.** With five nodes and 100 ms steps, `two_slow_nodes_do_not_hide_each_other` failed. A node is late only beside one that was
on time meanwhile, and the sound nodes now said so too seldom. Among more than 16 nodes, some node reports about every 100 ms.

**What it costs in a large fleet.** A node's death undoes up to 2 s of a chain, where it undid about 0.5 s. Progress is shown up to 650 ms late, where it was 300 ms.
A node that stalls just before its next request is due is suspected after a stall of 0.7 s, where that took 0.9 s. Those three follow from the constants, and were not measured.

## Chains that were sent again and again

On 1,000 real cores with 2 ms steps, fce613fe fell from 250,000 calls a second to about 50,000, some 5 s after six machines were killed, and stayed there.
Its driver sent up to 108 MB/s, where it had sent 20, and the cores were 74% idle. The first guess was that a lagging owner recalls work while it has plenty that is ready.
**That was wrong.** In the model an owner that lagged, with no fault, sent each step once, and during the collapse its ready queue was empty.

**The cause was a wrong estimate.** A stretch is placed by the lanes' time of its *last* step's function, but its time was recorded under its *first* step's. The main job's chains begin with
another function than `step`, so whole chains never changed the figure for `step`. After a loss, steps run again singly. They set it to 2 ms, where a chain takes 55, and nothing set it back.
[Packing](a-beat-on-each-link.md) then gave a node some 40 chains at once while two thirds of the nodes had none. The chains were recalled for the idle CPUs, and packed again.

Two rules end it. A lane's time is recorded under both functions. And for each lane that comes back, one placement is not packed, so a wrong estimate cannot keep recalled work from the idle CPUs.

The model's owner can now fall behind (`VISIT_NS`), and its nodes can be killed (`KILL_AT`). With `NODES=300 CALLS=600000 VISIT_NS=250 CALLS_PER_MS=50 KILL_AT=150000 LINK_MB_S=1000 RECIPE_MIB=4096`:

| After 592,000 calls | Steps sent | Recalls | Calls pending |
|---|---|---|---|
| Before | 2,141,312 | 3,563 | 67,798 |
| Nothing that comes back is packed | 776,300 | 2,562 | 12,713 |
| Times under both functions | 602,487 | 573 | 6,611 |
| **Both (kept)** | **601,938** | **693** | **6,481** |

On 1,000 nodes at 160,000 calls a second, 1,918,400 calls had been sent as 4,736,449 steps with 478,733 pending. Now they are 1,922,465 with 40,387 pending.
`chains_are_not_sent_again_and_again_after_a_loss` shows the first rule, and `a_lane_that_comes_back_goes_to_an_idle_node` the second.

**What it costs.** In six cases with an owner that takes no time, the chains' phase changed by less than 1%, and the stress phase by between -5% and +7%.
In seven with a loss, and an owner too slow for its caller from the start, the old code did not collapse, and the chains now took between 3% less and 8% more. The cause of that was not found.

## What stands in the way

- **A lease needs an answer twice a second.** In the long job 22,700 of the 81,000 batches are still leases and loads. A runner could send a word with no answer at 400 ms, and ask at 800 ms, which would save about a tenth of all batches.
  It was not built, since an owner that is 350 ms late would then stop its nodes, where today it may be 750 ms late.
- **The core's profile is flat.** In a replay with 2 ms steps, a step took 1.5 µs: 29% to place and send, 23% to accept, 13% to enter, and no function over 10%. About 20 of the remaining table uses
  are passes over a stretch's inputs, each for another rule: doubts, weights, replicas and the order of histories. Only one summary of the inputs for all those rules would remove them.
- **A silent node's stretches are still split,** and so is every rebuild. [On 1,000 real cores](the-main-job-on-1000-cores.md) that was 3,865 of 2.8 million calls, so keeping them whole would gain nothing that shows.
  The loss cost 5 s there only because the rebuilds began late.
