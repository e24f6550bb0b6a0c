# Stretches and bundles: fewer entries in the owner

## The problem

On 2,000 real cores the main job took 497 s for a limit of 13.6 s ([the table](where-the-time-goes.md)). The owner's one loop spent 19 to 35 µs on each call, and no
function had more than a few per cent of that. A step had a task, a run, a result, a waiter, an attempt, a place in a lane and a follower's record, and cost three messages:
`Run`, `Ended` and `Free`. Yet the program drops 96% of those handles in the line after it has made them.

## The options

Only the last two were built. The first three were rejected on paper, so they have no numbers.

| Option | Why it was or was not chosen |
|---|---|
| Fuse in the caller's thread | The loop would never see the inner calls. But the caller must then hold a call back until it knows whether the handle will be dropped, which needs a timer, and delays every lone call. The simulator would not run that code. |
| Make a stretch a real task that the worker runs as a loop | This is the only design in which a step costs its node nothing. But every rule is keyed by a task and an attempt: retries, strikes, rivals, leases, children and cancels. A stretch that ends early beside a rival would need a second copy of each rule. A worker's crash would also lose every earlier step. |
| Keep every entry, and only batch the messages | The profile is flat, and messages are a small part of it. Followers already left in one write. |
| **Merge in the owner's tables, and split on any trouble** | A stretch is a short way to write a leader and its followers, with a range of attempt numbers. Splitting gives exactly the tables that the old path would have had, so no rule changed. It also merges chains that are submitted side by side. |
| **Gather the tail before the tables** | The commonest loop then never makes the inner entries at all. It needs no timer, since the tail is entered before the node does anything else. |

A run of like calls cannot lose its entries, since the program holds each handle. A *bundle* shares the ticket and the lane, and keeps its calls out of the table of tasks.
Each call is still one `Run` and one `Ended`, in shared writes, so that a quick call never waits for a slow one beside it, and the runner did not change at all.

[The design page](../docs/design/stretches.md) has the rules.

## Measurements

**No goal of issue 87 was met.** On 32 cores the loop was not the bound, so the job gains little there. The loop's cost for a step falls by about a fifth, and bundles gain nothing while the caller is the bound. They halve the loop's cost when the workers are the bound.

These are three alternating runs of 2cf83b4a on 32 cores, with and without merging and bundling. The host took CPU in some runs of each. Each figure is the median, with the range.

| | Without | With | Goal |
|---|---|---|---|
| The main job with 0.2 ms steps and a node killed, by `share.py` | 0.46 (0.31 to 0.46) | 0.47 (0.47 to 0.49) | 0.65 |
| The loop's µs for each call of that job, with no fault and curves of up to 8 MB | 16.8 (15.9 to 18.2) | 13.0 (12.6 to 14.7) | 5 |
| The same with 0.01 ms steps | 12.1 (11.7 to 12.3) | 9.7 (8.5 to 10.6) | |
| Its calls a second | 76,000 (74,000 to 78,000) | 86,000 (56,000 to 97,000) | |
| Empty tasks a second, by `bench.py tasks` | 130,000 (118,000 to 135,000) | 130,000 (124,000 to 153,000) | 400,000 |
| 600,000 of them after a warm-up | 139,000 (138,000 to 147,000) | 141,000 (109,000 to 142,000) | |
| The caller's µs for each of those, and the loop's | 6.7 and 6.8 | 6.8 and 6.7 | |

The loop's figures include its polling, and its many small turns while it keeps up with the caller. So they overstate what a call costs a loop that is behind.
The share with 2 ms steps was cut off the output of these runs, and the tail was not timed alone.

A flood of 150,000 empty calls on four shared cores (2 nodes of 2 CPUs, machine load about 58), with bundles off and on in turn, three runs of each: the loop took 12.5 to 12.9 µs a call without them and 5.9 to 6.7 with them, and the rate went from 54,000–63,000 to 74,000–84,000 a second.

In the replay of [the fleet's model](owner-on-many-nodes.md) on 20 nodes, a step went from 13.6 to 8.5 µs before the tail existed, on a busier machine the second time. It then had 0.13 messages in and 0.12 out.
**On 2,000 nodes with only 100 calls for each, the same replay was worse:** 64 µs against 22, with 2.35 messages in for each step. The machine's load was about 100, and that run is nearly all start-up, in which
each node reports 32 curves and stretches are cut at curves that are not ready. It was not traced or repeated, so a gain at that size is not shown.

[On 192 real cores](where-the-time-goes-with-stretches.md) the loop fell from 33 to 15 µs a call and the job from 39 to 30 s, together with the stage's other changes.

### The roofline

Twice the limit on 2,000 cores allows the loop 2.5 µs a call, and a chain has 26 calls on average. Each chain also brings a stress call and a borrowed state, which cost 39 and 3.5 µs at that size, and one placement and one end of its own, which cost about as much as a stress call.
That is 3 µs for each call even if steps were free. A merged step still holds and releases its curve, and each stretch locates about 13 different curves.

## What went wrong on the way

The simulator found all but the last of these. Its plans with stretches have no new exemption.

- **A doubted output waited for ever.** Its second copy is put off until its follower ends, and that record was keyed by the stretch's last attempt. The first step behind such an output is now split off.
- **A step ran twice with no fault.** A freed step is replayed to the owner as an ordinary end and a dropped copy. The owner then chose to doubt that value in place of its doubted input, and could not copy it. A freed value is now never doubted, and a step with an unverified input ends its stretch.
- **Splitting half-way through a report** left a stretch outstanding that the index had forgotten. A report that does not match one stretch now splits all that it covers.
- **A lineage skipped the inner steps** in `tenure explain`. A colleague's run of the dashboard's tests showed that.

One wrong guess was caught on paper. Dropping every inner value would have made a chain with a small random draw in its middle impossible to rebuild, since an owner keeps a small value
in place of its recipe. So a small value that is followed by a stored one is reported.

## What stands in the way

1. **The caller.** It takes 6.7 µs for an empty task with its read, and 9 to 13 µs for a step. That allows 150,000 and about 100,000 calls a second, whatever the loop does.
2. **A loop that keeps up merges little.** It sends a step as soon as it has it, if the step's leader is already placed. So on an idle fleet, stretches grow only as the loop falls behind, and the loop always looks busy. Waiting a millisecond for more calls would mend that, and was not tried.
3. **Each step is still a slot on its node, and its value is written to the store.** That is what lets a crash repeat no earlier step. On 192 cores the runtime's own work on the machines takes 19% of their time.
4. **Splitting is for good.** A stretch that is recalled, or whose node is suspected, goes on step by step, and so does every rebuild. The loss of a twentieth of the nodes therefore costs the loop about a twentieth of the old work. (A recalled one [now stays whole](stretches-stay-whole.md).)
5. **Calls with inputs are not bundled,** so the stress phase is unchanged. Nor are the calls that workers make merged or bundled.

Followers could not be deleted, since they are what a split stretch becomes. The core grew by about 2,070 lines.
