# K94: with very slow links and most nodes dead, a task waits for over 5 s beside the last one (open)

No value was wrong. It was seen only in the simulator.

## How it showed

In the review of [K90](K90-driver-cut-off-with-the-head.md). Every link took 150 to 400 ms one way, and all nodes but one died in silence. `NoStarvation` broke in 14 of 40 runs without K90's fix, and in 15 with it.
It did not with 100 ms. The simulator's seeds have at most 20 ms.

## Cause

It was not found. In the one case that was read, the task had been ready for 5.5 s and had already been sent to the live node. So it may only be that the oracle allows nothing for such links.

## What was tried

Nothing was built, and a fix may be left to try.

## Tests

`the_last_node_soon_takes_over_though_every_link_is_slow`, in the simulator's `cases`, is expected to panic. It first passes with links of 20 ms.
