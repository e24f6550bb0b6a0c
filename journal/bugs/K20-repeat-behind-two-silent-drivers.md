# K20: a task that had returned a silent lender's handle ran again after its own driver's verdict

It cost time, and repeated the task's side effects. The value was right. One case [is still open](#what-is-left).

## How it showed

`check.py --theme absences` broke B10 and D2 with the seeds 27021 and 27031, once in each run. In the last, a task returned another driver's handle while that driver
was deaf. Its own driver was paused 5 s later, for 30 s. The task ran again when the pause ended, 35 s after it had returned.

## Cause

A runner withholds an attempt's outcome until it is listed for the handles that it still holds (`borrows/gates.rs`), because the outcome ends the task's cover.
While the lender was silent, the driver so took the task for unfinished. At the driver's verdict the runner dropped the outcome, and the driver ran the task again.

[An earlier note](../leads-silence.md) took that for no bug. But the function has returned and no machine has lost anything, which is all that a user can see.

## Fix

No gate opens earlier, and no cover ends earlier. After 250 ms the runner sends the driver a copy of the outcome, as `Withheld`. The driver only stores it,
and drops it when `Ended` comes. If it hears its own verdict first, it accepts the copy where it used to hand the attempt back (`node/fates.rs`).
The attempt's cover lasts for the slack as before, and the result is ready only once the driver's node is listed for the handles inside.

The runner's holds ended at the verdict. So the copy is used only if the driver's node itself still holds every handle inside it, as it does those that it gave to the task.

## What is left

The task still runs again if its output also contains a handle that the driver does not hold, such as one that the task made. Nothing has held that since the verdict.
Accepting such an output was tried, and reads of the handle then raised `OwnerLostError`.

## Tests

`has_returned_a_silent` in `tests/bugs/test_checked.py`. In `crates/sim/tests/cases/silent_drivers.rs`, `a_task_that_has_returned_a_silent_lenders_handle…` and
`a_withheld_output_serves_the_next_task…` fail without the fix. `a_withheld_output_is_not_used…` fails without the check of the handles.
`a_task_that_has_returned_its_own_handle_too…` shows what is left, and is expected to fail.

## Cost

A new message, so a new protocol number. An outcome that is withheld for over 250 ms is sent twice, and the driver keeps the copy until the attempt ends.
