# K92: a driver that is cut off together with a node repeats finished work (open)

No value was wrong.

## How it showed

In the review of [K90](K90-driver-cut-off-with-the-head.md). In the simulator a driver and one of five nodes were cut off for 7 s, and 36 finished tasks of 60 ran again, though nothing was lost. That breaks B10 and D1.
It is so on whichever side the head is, and it was so before K90's fix. A cut of 2 s rebuilt nothing.

## Cause

A node answers the driver, so it does not take itself for cut off. It suspects the other nodes, and after 3.5 s rebuilds the results that it needs from them, as in [K50](K50-repeat-after-a-stall.md).

## What was tried

[K50's patch](K50-repeat-after-a-stall.md#a-second-fix-that-was-not-kept) would keep such a rebuild from writing in the first 10 s, and was not kept. From where the driver stands, the others may have lost power, and then the job must go on ([K23](K23-drivers-cut-off-together.md)).
A fix is left to try for short cuts: to wait longer before a rebuild while most members are silent. Every real loss of most nodes would then cost that much more.

## Tests

`a_driver_that_is_cut_off_together_with_a_node_repeats_no_work`, in the simulator's `cases`, is expected to panic. It first passes with no node behind the cut.
