# K14: a verdict that nobody heard took what was made long after it

It was there at d808c23. No value was wrong.

## How it showed

`audit_jobs.py --theme everything --seed 2702105`. A node was cut off for 7.6 s, and the head, for 40 s, from 4 s after that began. The node came back and worked on.
When the head returned, handles that the node's workers had made meanwhile raised `OwnerLostError` for good, and 15 finished tasks ran again.

## Cause

A head takes 3 s to notice its own cut. The node's 6 s ran out in that time, so the head gave a verdict that reached nobody. That took effect 39 s later, when the node
heard it and ended its workers. A head that was paused just before a verdict did the same as it woke, before the node could call.

## Fix

When a verdict on silence is due, the head sends `CheckQuorum` to every member, and gives the verdict once those that have answered are no minority (`cluster/quorum_check.rs`).
Heartbeats would not do, since a head that can hear but not send gets them for 2 s more. A head that is cut off gets no answers, finds itself in a minority, and
starts every member's 6 s again. Meanwhile it does not vouch for the silent node, so reads still give up in time.

Answers that have waited out a pause of the head do not count. After a pause of 6 s or more, the head gives members 3 s to call.

## What is left

The head can still stop, or be cut off, between the last answer and its announcement. That is the time that it takes to save the verdict, and in a large fleet up to
0.5 s more while news gathers. Before, it was 3 s. A head that finds such a verdict cannot take it back, since a member that it cannot ask may have heard it, and freed
what the node held. And a head's pause of under 6 s still makes a verdict late by as much.

## An attempt that was undone

A head kept track of the verdicts on silence that no member was known to have heard. When a member called, it held back its news for 3 s, and withdrew the verdict if
every live member and the node itself had called without it. A second review undid that, because a verdict could be withdrawn after it had had effect:

- A member heard the verdict, acted on it, and died before the head knew. Only live members were asked, so the verdict was withdrawn. What that member had done stood,
  such as passing on a final `OwnerLostError`. `the_only_member_that_acted_on_it` failed with the attempt.
- `tenure status` showed the node as dead, and later the same incarnation as alive. `once_the_status_has_shown_it` failed with the attempt.
- With etcd, a write that was held up saved the verdict again after its withdrawal (seed 1080 of the election's storms). And by reading, a deposed head could still announce it.

The attempt passed only with looser oracles, which are [undone too](../audit.md#later-changes-to-tests). Asking dead members as well would close the first hole, but not the last.
A late verdict costs a node its workers, with an error that says so. A verdict that some have heard and others never will is worse.

## Why no fix is left

A head must save a verdict before it says it, or a later head could revive a member that others have buried. Whatever it saves last, it can stop between that and its first message.
Take two runs with the same saved records. In one it stops there. In the other it first answers one `tenure status`, or tells one member, which acts and then dies. Every survivor is in the same
state after both, so no later head can tell them apart. The verdict must stand in the second, which the two `a_verdict_stands…` tests require. So it stands in the first.

A further round of messages before the announcement only moves that instant, as the quorum check did. And the node had been silent for 6 s, so the contract allows the loss of its workers:
what is wrong is only that it comes late.

**This has had a real attempt, and no fix is left to try.**

## Tests

- `verdict_that_nobody_heard` in `tests/bugs/test_checked.py`.
- In the simulator's `cases/verdicts.rs`: `cut_off_either_way`, `only_a_few_members_would_hear` and `wakes_from_a_long_pause`. All four fail without the fix.
- Two in `cluster/attendance.rs`, for old answers and for members that never answer.
- What is left: `saved_but_never_announced` in `crates/sim/tests/heads`, which pins the late verdict. The two `a_verdict_stands…` beside it guard any later attempt.

## Cost

Protocol: the messages `CheckQuorum` and `InTouch`, one of each for every member whenever a verdict on silence is due. That verdict comes one round trip later, and waits while
most members are too busy to answer. It comes up to 3 s later after a long pause of the head. If most members fail in the 3 s before a verdict, that one now waits with theirs, for up to 5 minutes.

## Review

By somebody who did not write the fix. Nothing broke.

- **Simulator.** A node died in clusters of 1 to 4 nodes, with no idle drivers or five. In the 2.5 s before its verdict a second node died, the driver paused, or the head paused, was muted or was replaced.
  In 162 such scripts, on three timings each, the oracle found no broken promise, and as many verdicts came in the end as without the check.
- **Real processes.** Machines lost power: the only node, three of five at once, and two of three 4.5 s apart. Reads failed after 6 s, and the verdicts came.
  With two of two, 4.5 s apart, the read failed after 8 s and both verdicts were withheld. That is the cost above: a majority that fails within 6 s, and not 3, now puts the head in a minority.
- **2,000 simulated nodes.** One verdict cost 7,900 messages, half of them the check's. Forty, 0.25 s apart, doubled the head's messages over 20 s. There is at most one check in a tick.
- **Hostile messages**, by reading, and by the forger in `crates/sim/tests/hostile`. A node gives one answer to each `CheckQuorum`, and keeps nothing. The head counts one answer for each live member, and only with the stamp of the check under way.
