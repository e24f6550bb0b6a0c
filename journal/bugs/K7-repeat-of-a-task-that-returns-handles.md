# K7: a task that returns handles runs again if its driver is muted (open)

**Open.** It is what is left of P2.

## How it showed

`check.py --theme stalls --seed 27015`, twice. A task returned a value with handles inside, just as its driver was muted for 14 s or deafened for 9 s.
It ran again as the fault healed. That breaks B10 and D1. The value was right.

## Cause

Not confirmed. A result with handles inside must be copied to its owner's node before it is ready. A muted driver hears that the task has returned, and
its download then fails, which it seems to take for the loss of the copy. A cut of 12 s in both directions does not show it.

## What a user sees, and how to avoid it

Such a task's side effects are repeated after a one-way cut of its driver. Make them safe to repeat, as any task's must be when a node fails.

## Tests

`returns_handles_runs_once` in `tests/bugs/test_checked.py`, which is expected to fail.
