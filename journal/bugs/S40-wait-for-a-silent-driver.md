# S40: the oracle finds no cause for a loss that a task met in a `wait` (open)

No value was wrong.

## How it showed

Simulator seed 78267 broke `ErrorsHaveCause`. A driver read a task's result, and got a provisional `OwnerLostError` of another driver, which had been paused for 18 s.

## Cause

The task called `wait` on the paused driver's handle. The head had reported that driver as silent, so the wait ended, the attempt was shelved, and its reader was shown the loss. A `get` does the same, and passes.
The oracle records that a task gave up only in a `get`. Otherwise it asks whether the head has reported the silence since the task was submitted, and this task came and went between two reports.

## What was tried

A shelved attempt's readers were shown a silent driver's loss only once a head had reported the silence again since the attempt began. The case and the seed then passed.

## Review

That change broke promise 4, so it was undone. If the head goes just before the attempt begins, no newer report comes. The attempt is handed back with its readers told nothing, and the wait starts again.
With the driver dead for 8 s, a reader of such a task still had no error 11 s after the call, in 8 timings of 8. Without the change it has one within 2 s.

No fix is left to try. The loss is real and its reader must be told, so the core is right to show it on the last report. Only a wider exemption would make the case pass.

## Tests

`a_task_that_only_waits_for_a_silent_drivers_handle_may_show_its_loss`, in the simulator's `cases`, is expected to panic. It first passes with a `get`.
`another_jobs_task_fails_in_time_on_a_heads_last_report` passes, and guards against the change that was undone.
