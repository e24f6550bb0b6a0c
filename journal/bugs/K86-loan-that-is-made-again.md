# K86: a dead driver's loan is made again for a load with no head

Open. It came with the rule for silent drivers in [K13](K13-load-that-gives-up.md).

## How it showed

A review's script, in the simulator. A driver that also runs tasks borrows a task's output by name, and loses power. The head goes 2 s after its verdict.
A third driver loads the name behind a cut. It reads the right value, but the task runs again. Before that rule the value waited on disk.

## Cause

`Holders::tick` forgets the name of a result whose last hold was a silent driver's, so that it takes no room. It does so with no head too.
The result is then only that driver's loan, which keeps the recipe and not the value. A `put` is kept either way.

## Why the fix for K13 stays

K13 lost a value after one cut. This repeats a task after three faults, of which the head's must come within about 6 s of the verdict.
With a driver that runs no tasks, the script's task ran again before the rule too.

## Is a fix left to try?

Yes: forget the name only while the owner has a head. That has not been built.

## Test

`a_dead_drivers_loan_is_not_made_again_for_a_load_with_no_head`, in the simulator's `remainders`, is expected to panic.
