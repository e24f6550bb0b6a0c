# K90: a driver that was cut off together with the head repeated finished work

## How it showed

`check.py --theme partitions --seed 27301` broke B10 and D1. The head and a driver were cut off from everybody else for 7 s, which is one fault if they share a machine.
No node failed and nobody was declared dead, but finished tasks ran again as the cut healed. Cut down, 34 of 136 did. With the driver alone cut off, none did. No value was wrong.

## Cause

A driver that nobody answers takes itself for cut off, and suspects nobody (`cluster/isolation.rs`). The head's answer counted, so this driver suspected every node,
and queued their attempts and rebuilds of their results. Those all ran on the first node that came back. [K23](K23-drivers-cut-off-together.md) was the same with a second driver in the head's place.

## Fix

A driver that no node answers pings other members, even while the head answers. If none has answered after 1 s, its suspects keep their attempts, and their results are not rebuilt.
It has nowhere to run those anyway. That lasts for as long again after a node has answered, and 3 s at most, so that the other links can come back. A verdict or a refused connection acts at once, as before,
and reads of a silent owner's handles give up when they did.

A first version did not count the head's answer at all, so that such a driver suspected nobody. It was undone. A task that freezes every node is found out by suspicion, and
`a_poison_task_fails_after_four_nodes` cost 15 nodes. A task starved in `seeds_that_once_failed…` too.

A driver that is cut off together with some *nodes* still runs the other nodes' work on those, as K23 says. That includes a node on the head's machine.
From reading the code, so does one behind a firewall that rejects connections, if the head is behind it too: that looks like a crash of every node.

## Tests

`cut_off_with_the_head` in `tests/bugs/test_checked.py`, and `hears_only_the_head_repeats_no_work` in the simulator's `cases/silent_drivers.rs`. Both fail without the fix.
`hears_only_the_head_soon_rebuilds…` has every node really die, and passes with and without it.

## Cost

If every node has died silently and has had no verdict, their work starts on a new node up to 4 s later. While a driver waits for a silent node and no other answers it, it pings another about every 0.7 s.
