# S42: a driver with no head does not use a forgotten node that is back

No value was wrong.

## How it showed

Simulator seed 70505 broke `NoStarvation`, before [S33](S33-horizon-before-a-drivers-grace-period.md) changed its timing. A task was ready for 10 s beside the only node, which was idle.

## Cause

The node had been declared dead, and a horizon had made the driver forget it. The driver then lost its head, and the node joined again. Only a head tells a driver what a node can run, so it sent that node nothing, though the two could talk.
A node that is still remembered is used at once. A real cluster remembers the dead for at least 10 minutes.

## Fix

A roster keeps the profiles of the last 4,096 nodes that it forgot after a verdict of silence. When a peer shows that one of them is back, the node uses that profile (`learn_from_peer`).
The driver must still hear from that node, or of it from another, as it must for one that it remembers.

## Tests

`a_driver_with_no_head_uses_a_node_that_has_joined_again`, in the simulator's `cases`, failed before and passes unchanged. Seed 70505 already passed.

## Cost

Each node and head keeps up to 4,096 more profiles. A node that stays silent for longer than that many others take to be forgotten still needs a head to describe it.

## Review

Kept, after reading only. The profile is taken as for a dead node that is still remembered. It changes no verdict, and is not used for an incarnation below the horizon.
