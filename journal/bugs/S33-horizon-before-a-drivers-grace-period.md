# S33: a head that did not know a driver gave it only 6 s

No value was wrong.

## How it showed

Simulator seed 71337 broke `NoFalseDeath`. A driver that had been paused for 6 s was declared dead.

## Cause

The head had started on an old folder that lacked the driver, and every node that knew it had died. A new horizon condemns whoever the head does not know, and the head raised one after it had listened for
a node's 6 s. A real head raises its first horizon only after 10 minutes, so it must also have been unable to listen for most of those. The simulator shortens them to 2 s on odd seeds.

## Fix

A head listens for a driver's whole grace period before it raises a horizon (`cluster/attendance.rs`).

## Tests

`a_paused_driver_keeps_its_grace_period_with_a_head_that_does_not_know_it`, in the simulator's `cases`, fails without the fix.

## Cost

The dead may stay in the roster for 13 s longer. A head that pauses or falls behind at least once in every 19 s forgets nobody meanwhile, where that used to take once in every 6 s. Both are reasoned.

## Review

Its test fails without the fix. The fix can only put a horizon off, and the cost now says for how long. It was kept.
