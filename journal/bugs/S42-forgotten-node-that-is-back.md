# S42: a driver with no head does not use a forgotten node that is back (open)

No value was wrong.

## How it showed

Simulator seed 70505 broke `NoStarvation`, before [S33](S33-horizon-before-a-drivers-grace-period.md) changed its timing. A task was ready for 10 s beside the only node, which was idle.

## Cause

The node had been declared dead, and a horizon had made the driver forget it. The driver then lost its head, and the node joined again. Only a head tells a driver what a node can run, so it sent that node nothing, though the two could talk.
A node that is still remembered is used at once. A real cluster remembers the dead for at least 10 minutes.

## What was tried

Nothing was built. The oracle excuses a node of which the submitter has yet to hear, but not one that it has forgotten. To mend the core, nodes would have to describe themselves to each other.

## Tests

`a_driver_with_no_head_uses_a_node_that_has_joined_again`, in the simulator's `cases`, is expected to panic. It first passes with a short cut.
