# K5: an attempt that a cut held up emptied the file of a task that had succeeded

It is a neighbour of [W9](W9-repeat-cut-short.md). [W70](W70-running-attempt-behind-a-cut.md) is what remains.

## How it showed

`audit_jobs.py --theme churn --seed 2701207` and `--theme cut --seed 2701210`: tasks ran again 4 to 6 s after they had returned, on a node whose cut had
just healed. Cut down, with tasks that write 50 rows:

- After a cut of about 3 s, the files were emptied and written again, over a second after `get` had returned.
- After a cut of 6.5 s, they were left with 10 to 17 rows for good, and there was no error. That came in 2 of 9 tries with cuts of 6.2 to 6.6 s.
- An attempt that was queued on the node, or was next in a chain, did the same during the cut, whenever its turn came.

## Cause

A runner started whatever it had not been told to stop, and a cut holds up that word too. An attempt that is sent into a cut stays in the sender's
kernel, while its task is run elsewhere and returns. At healing it arrives a packet ahead of its `Stop`, or of the node's own verdict.

## Fix

An attempt starts only under a lease from its submitter (`runner/leases.rs`). The runner asks for one, and it ends before the submitter could have
suspected the runner. The answer comes after every earlier `Stop`, on the same ordered link, so it does not matter what held the attempt up. When a
lease ends, its attempts leave the queue and are taken back from the workers' lines. A submitter that has left grants none.

Two late answers in a row count, or a slow submitter could run nothing. A second cut that holds up just that answer would still let an attempt through.

## Tests

In `tests/bugs/test_checked.py`: `that_a_cut_held_up`, and the new `that_waited_behind_a_cut`. Each was seen to fail without the fix.

Changed: the simulator's `an_attempt_that_dies_unlisted` and `what_only_an_attempt_covered`, in `cases/covers.rs`. They start an attempt on a node that
its submitter cannot hear, which now needs a lease. Each first runs an empty task there. Their faults and checks are the same.

## Cost

All reasoned, not measured.

- Protocol: the messages `AskLease` and `Lease`. A runner asks at most 2.5 times a second, and only while it has attempts to start.
- A task waits one more round trip if its submitter has sent its node nothing for about a second, and two if the submitter is over a second behind.
- While a submitter is paused or cut off, its attempts that have not begun wait for it, chains included. They used to run on.

## Review

No hang, rerun or false timeout was found under resets, one-way cuts, pauses and verdicts of either end, a drain, or a driver that holds the GIL
(`cases/leases.rs` in the simulator, and real processes). Measured in the simulator: a round trip of 0.1 s costs up to 4%. One of 0.8 to 2 s makes a job up to
2.2 times as long, and a task may then wait over 9 s beside an idle CPU. A submitter that is always 2 to 4 s behind makes it up to 2.9 times as long.

## Seen once more

At 0b10be32, in `audit_jobs.py --theme churn --seed 2702107`, a task's code began on a node as that node's cut of 5 s healed, 4 s after the task had returned elsewhere.
Its worker had been started as the cut began.

The lease was checked when a worker was given the attempt, and not when it called the function. In between, a worker may wait for its driver's code, for as
long as a cut lasts. That fits the record, and a test reproduces it, though the audit's own run cannot be replayed.

A worker now asks its node again just before the call, if this is its first task or loading took over 50 ms (`runner/lease_waits.rs`). The node answers
under a lease, and hands the attempt back if it has been stopped. That costs such a task one exchange with its node, and a round trip to its submitter if the
lease has ended. `whose_worker_was_held_up` in `tests/bugs/test_fencing.py` shows both delays, and failed without the fix.

Review: that wait had no end, and now has [a limit](W70-running-attempt-behind-a-cut.md#review). By reasoning, an attempt whose node falls silent
while it loads is handed back, so a task does not begin while every one of its loads meets such a silence.
