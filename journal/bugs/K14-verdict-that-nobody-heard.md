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

The head could still stop, or be cut off, between the last answer and its announcement. So it now keeps track of the verdicts on silence that no member is known to
have heard (`cluster/unannounced.rs`). A new head starts with all that it finds saved. If a member calls while such a verdict is over 2 s old, the head sends no updates for
up to 3 s. Each `Hello` shows whether its sender has heard the verdict. If every live member and the node itself have called, and none has, the head withdraws the verdict.

## What cannot be fixed

The verdict stands if one member has heard it, or does not call in those 3 s and so may have. That member may have freed what the node holds, and no head can undo that.
The node then loses what it has made since, as before. That takes a second fault, or an announcement that is cut short after its first message.

With etcd, a write of the verdict that was held up can land again after the withdrawal (seed 1080 of the election's storms). The next head then finds it as
an unannounced verdict, and calls the roll again.

A head's pause of under 6 s still makes a verdict late by as much.

## Tests

- `verdict_that_nobody_heard` in `tests/bugs/test_checked.py`.
- In the simulator's `cases/verdicts.rs`: `cut_off_either_way`, `only_a_few_members_would_hear` and `wakes_from_a_long_pause`. All four fail without the fix.
- Two in `cluster/attendance.rs`, for old answers and for members that never answer.
- `does_not_take_what_the_node_has_made_since` in `cases/verdicts.rs`. No random seed under 12,000 withdraws a verdict.
- In `crates/sim/tests/heads`: `saved_but_never_announced` and `withdraws_it_for_good`. `stands_if_the_node_or_any_member` and `only_one_member_has_heard` show when it must stand.
  The simulator's `NoRevival` rule now allows a head to undo a verdict that no live member has heard, and checks that none has. So does the oracle in `crates/sim/tests/election`.

## Cost

Protocol: the messages `CheckQuorum` and `InTouch`, one of each for every member whenever a verdict on silence is due. That verdict comes one round trip later, and waits while
most members are too busy to answer. It comes up to 3 s later after a long pause of the head. If most members fail in the 3 s before a verdict, that one now waits with theirs, for up to 5 minutes.

After a verdict that nobody has heard, all news from the head waits for up to 3 s, and so do joins.

## Review

Of the quorum check, by somebody who did not write it. Nothing broke.

- **Simulator.** A node died in clusters of 1 to 4 nodes, with no idle drivers or five. In the 2.5 s before its verdict a second node died, the driver paused, or the head paused, was muted or was replaced.
  In 162 such scripts, on three timings each, the oracle found no broken promise, and as many verdicts came in the end as without the check.
- **Real processes.** Machines lost power: the only node, three of five at once, and two of three 4.5 s apart. Reads failed after 6 s, and the verdicts came.
  With two of two, 4.5 s apart, the read failed after 8 s and both verdicts were withheld. That is the cost above: a majority that fails within 6 s, and not 3, now puts the head in a minority.
- **2,000 simulated nodes.** One verdict cost 7,900 messages, half of them the check's. Forty, 0.25 s apart, doubled the head's messages over 20 s. There is at most one check in a tick.
- **Hostile messages**, by reading, and by the forger in `crates/sim/tests/hostile`. A node gives one answer to each `CheckQuorum`, and keeps nothing. The head counts one answer for each live member, and only with the stamp of the check under way.
