# K20b: a handle that a task returned to a paused driver was lost at that driver's verdict

## How it showed

In the simulator, while trying the neighbours of [K20](K20-repeat-behind-two-silent-drivers.md). A task called `put` and returned the handle, while its driver was paused for 30 s.
Afterwards the task's result was ready, but every read of the handle inside raised `OwnerLostError`. It took no other fault.

## Cause

The runner holds the handles inside an output until the driver is listed for them, and let go of them at the driver's verdict. The value was freed, and its table closed.
But the outcome was waiting in the driver's socket. A driver that read it before its verdict accepted the output, and so did not run the task again.

## Fix

At the verdict on a driver that may return, the runner asks the owners to `Retain` the handles in the outcomes that it has sent to that driver (`runner/mod.rs`).
They then last as do the handles that the driver was listed for.

## Tests

`a_handle_that_a_task_returned_during_its_drivers_absence…` in `crates/sim/tests/cases/silent_drivers.rs`. It has not been reproduced with real processes.

## Cost

If the driver never reads that outcome, those values are kept on disk for an hour, or until their owner's job ends.

## Review

The random scripts of [K20's review](K20-repeat-behind-two-silent-drivers.md#review) also returned nested values and children's handles during the driver's absence.
The oracle found no early free and no leak beyond its exemptions. With real processes, four tasks each returned a handle of their own during a pause of 29 s.
Every handle read right, but the tasks ran again, so that run did not reach this fix.
