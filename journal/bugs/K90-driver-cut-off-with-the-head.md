# K90: a driver that was cut off together with the head repeated finished work

## How it showed

`check.py --theme partitions --seed 27301` broke B10 and D1. The head and a driver were cut off from everybody else for 7 s, which is one fault if they share a machine.
No node failed and nobody was declared dead, but finished tasks ran again as the cut healed. Cut down, 34 of 136 did. With the driver alone cut off, none did. No value was wrong.

## Cause

A driver that nobody answers takes itself for cut off, and suspects nobody (`cluster/isolation.rs`). The head's answer counted, so this driver suspected every node,
and queued their attempts and rebuilds of their results. Those all ran on the first node that came back. [K23](K23-drivers-cut-off-together.md) was the same with a second driver in the head's place.

## Fix

A driver that no node answers pings other members, even while the head answers. If none has answered after 1 s, its suspects keep their attempts, and their results are not rebuilt.
A suspect that had fallen silent before is not spared. The driver has nowhere to run the others' work anyway. That lasts for as long again after a node has answered, and 3 s at most, so that the other links can come back. A verdict or a refused connection acts at once, as before,
and reads of a silent owner's handles give up when they did.

A first version did not count the head's answer at all, so that such a driver suspected nobody. It was undone. A task that freezes every node is found out by suspicion, and
`a_poison_task_fails_after_four_nodes` cost 15 nodes. A task starved in `seeds_that_once_failed…` too.

A driver that is cut off together with some *nodes* still runs the other nodes' work on those, which is [K92](K92-driver-cut-off-with-a-node.md). That includes a node on the head's machine.
A firewall that rejects connections, round both the head and the driver, is [K93](K93-firewall-round-head-and-driver.md).

## Tests

`cut_off_with_the_head` in `tests/bugs/test_checked.py`, and `hears_only_the_head_repeats_no_work` in the simulator's `cases/silent_drivers.rs`. Both fail without the fix.
`hears_only_the_head_soon_rebuilds…` has every node really die, and passes with and without it.

## Cost

If every node has died silently or is out of reach, and has had no verdict, their work starts on a new node up to 4 s later. While a driver waits for a silent node and no other answers it, it pings another about every 0.7 s.
A task that is queued on a driver's only node stays there through a short pause, even if that node cannot hear afterwards: see [S32](S32-result-waits-for-an-idle-attempt.md#tests).

## Review

By somebody who did not write the fix, with simulator scripts that were run with and without it. All nodes, or the only one, died or paused for 2 to 30 s, or were out of reach until a new one joined.
No job hung, and none ended more than 3.4 s later. Reads of a dead owner's handle failed when they did before, and no poison task cost more nodes.

One thing broke. If most nodes had died and the last took about a second to answer, the driver heard only the head between each two answers, and so kept the work of the dead where it was.
A job that had taken 26 to 28 s took 29 to 44 s. Now only a suspect that fell silent as that silence began, or later, keeps its work. `slow_to_answer_takes_over` in `cases/silent_drivers.rs` fails without that.

A driver that was cut off from every node sent as many pings with 2,000 nodes as with 100. The two cases that the fix leaves were run, and both are real: K92 and K93. The review also found K94, which is older than the fix.

Of the simulator's seeds from 210,000 to 214,999, one failed: 214831, with `NoStarvation`. It fails in the same way without the fix. Its task had waited 6 s on a node with a full store, and was on its way to another.
That is [S51](S51-turned-away-by-a-full-disk.md).
