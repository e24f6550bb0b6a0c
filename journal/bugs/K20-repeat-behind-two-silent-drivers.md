# K20: a task that has returned a silent lender's handle runs again after its own driver's verdict (open)

**Open.** It costs time, and repeats the task's side effects. The value is right.

## How it showed

`check.py --theme absences` broke B10 and D2 with the seeds 27021 and 27031, once in each run. In the last, a task returned another driver's handle while that driver
was deaf. Its own driver was paused 5 s later, for 30 s. The task ran again when the pause ended, 35 s after it had returned.

## Cause

A result with a handle inside is not ready until that handle's owner has listed the new holder (`borrows/gates.rs`). While the lender is silent, the runtime so counts the task
as unfinished, though its function has returned. A driver's verdict ends its job's unfinished attempts.

[An earlier note](../leads-silence.md) took that for no bug. But the function has returned and no machine has lost anything, which is all that a user can see.

No fix has been tried. The node would have to keep such an attempt's output through the verdict, as it keeps results that are ready.

## What a user sees, and how to avoid it

A task runs twice. It takes two drivers that are silent at once, its own for over 19 s. Pass another driver's handle as a top-level argument, and do not return it.

## Tests

`has_returned_a_silent` in `tests/bugs/test_checked.py`, which is expected to fail. It passes if either of the two drivers is not paused.
