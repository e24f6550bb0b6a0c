# relay-14: a cancel is lost with the machine in the middle of a hand-over

## How it showed

A tester of hand-over found it. A running task was handed over through two levels, and the middle task had also used it as an input. The driver cancelled it with `force=True` as the middle machine was lost. Reads raised `TaskCancelledError`, but the task was still running 40 s later. It does so on 1acf5991 too.

## Cause

`awaiting::on_run_ended` sends one `Cancel`, and only to the first of the twin's originals. That is the middle worker's twin, unless it has stepped aside. The originals further back are never told.

## Fix

A cancel goes to every original of the twin. That includes those which it has given up, so it also reaches the original of a twin that has strayed. That second case was found by reading, and has no test.

## Tests

`cancel_reaches_a_task_that_was_handed_over_twice`.

## Cost

A cancel sends one message for each level of the hand-over.
