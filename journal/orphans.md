# Orphans: the driver decides whether their children run

[The design](../docs/design/attempts.md#orphans) says what was built. This page says why.

## The problem

A nested task may return without waiting for its children. If its submitter then died, or was silent for 50 s, its runner let those children run with no lease,
since promise 5 says that they run at least once. That was a guess. If an ancestor had run again meanwhile, a late child rewrote a finished file.
Seeds 7703582 and 7704178 with `--writers` showed it, although the oracle excused most such overlaps. At 0496515b only the second of them still failed.

## The options

Only the last was built. The others were rejected by reasoning.

| Option | Outcome |
|---|---|
| Cancel the children. | A live handle whose task was wanted would read as cancelled, after one node's death. |
| Let them run confined. | One that must write would never end, and one that appends could still spoil a finished file. |
| Publish an outcome only once its runner has heard that it counts. | Every such task would pay a round trip, and an ancestor could still run again later. |
| The nearest live ancestor's submitter adopts them. | A submitter that ran the task again, and then died, takes that knowledge with it. So does one that is only cut off. |
| **The driver leases them, and a submitter revokes an attempt there before it runs the task again.** | Chosen. One node hears both sides, and no verdict or head is needed. |

A node used to forget a dead node's share of a family without a trace. `AllEnded` now says that there may be orphans, so each ancestor knows that it must revoke.
A sweep now matches any ancestor, and not only the nearest, which had left a gap when two nodes died together.

Seed 7705239 was different. A child that had finished under a confined parent was rebuilt as an ordinary task, beside the parent's first attempt.
Such a rebuild is now confined too. A task that has finished confined once can do so again, and one that cannot runs as any rebuild does.

## What it costs

- A nested attempt carries up to 13 names. A driver's own tasks carry none.
- After a node's death, a nested task that writes waits for one round trip to its driver, and so for as long as that driver is silent.
- A driver keeps the name of each attempt that was lost, until its job ends.
- An orphan's descendants stay under the driver's lease until they end, so a driver's silence of 25 s restarts them. An endless chain below an orphan is remembered for as long as it runs.
- The proof holds for 13 levels, like that of the leases. A deeper orphan does not know the ancestors between the first and the nearest twelve.
- One guess was left. If a confined attempt had lost, and its submitter died before either its runner or the driver heard that, its children were freed.
  [The review](review-of-orphans-and-backups.md#the-last-guess) closed it.

## A first attempt that waits, after its confined twin has failed (R112)

No runtime can tell a task that polls for ever from one that polls for an hour. Stopping the attempt is safe in the sense that a crash is, but it costs its work, and a lock
file that it leaves fails every later try. So the rule goes by how the attempt waits. It applies only to the attempt that lived through the silence.

| The first attempt | The confined one was ended by its filter | It raised or crashed |
|---|---|---|
| computes, or is in one long sleep | Left alone | Left alone |
| polls, with under 2% of a CPU, for 24 s | Left alone | Stopped |
| is blocked in anything else for 24 s | Stopped | Stopped |

fc554c4c had stopped a sleep too, and every later attempt as well. A fixed limit after the twin's error was rejected by reasoning: the usual cause of that error is a file
that the sound first attempt has created, so one short pause would have failed every long task that opens its output with `"x"`.

## Tests that were replaced

| Test | It pinned | Now |
|---|---|---|
| The oracle's `ChildLeftRunning` | It excused a child whose parent's submitter was lost. | That excuse is gone. |
| `…_although_its_first_hangs[polls-lasts]` and `…_after_its_second_attempt_has_raised[polls]` | Expected failures that were not strict, with waits of 20 and 15 s. | They must pass, within the 70 s of the `hangs` cases beside them. The `works` case forbids a stop before 12 s, so 15 s left no room. |
| The model's property "no gap is seen" | No read fails unless an owner has died. The search of `--faults stall childs-file` broke it after 1.3 million states: a confined loser read its cancelled child, as the design intends. | It allows that one error, in a confined worker, once the driver has read all its values. |
