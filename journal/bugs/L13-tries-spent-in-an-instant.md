# L13: a short fault used up a task's tries at once, and a `put` had none

## How it showed

Three seconds in which no worker could start failed a task for good with `WorkerStartError`. A task whose `put` was too large for its
node's store failed at its first try, though another node's store was large enough.

## Cause

The four tries followed one another with no pause. A `put` raised an ordinary exception, which says nothing of room, and so did an output whose write
to disk failed. An output for which its owner's node had no room failed its task at once.

## Fix

A task rests for 1, 2 and then 4 s between tries that find no worker or no room, also at its owner's node. The want of workers is then a
provisional failure, so the task stalls ([L4](L4-passing-failures.md)) and runs if they start within 5 minutes.

The `ObjectStoreFullError` of a `put` or of a failed write is marked with the room that was wanted. If the task lets it escape, its worker reports
`NoRoom`, as for an output. A task that catches it goes on as before.

If every store and disk stays full for longer than those tries, the error is final, as the contract says. Stalling would hold the task's inputs
in the very stores that the program must empty.

## Tests

`three_seconds_in_which_no_worker`, `put_is_too_large` and `put_finds_the_disk_full` in `tests/bugs/test_lost_work.py`, and
`a_task_outlasts_a_short_time…` in the simulator. The two `…is_not_waited_for` cases of `cases/broken.rs` pinned the haste: their bounds have moved
by the 11 s of rest for each task, and are as narrow as before.

## Cost

`WorkerStartError` comes 11 s later (measured in the simulator), and a task's `ObjectStoreFullError` about 7 s later. A task whose `put` finds no room
runs again, and in the end its readers get `ObjectStoreFullError` with no traceback, not a `TaskError` of that class.

## Independent review

The diff was read, and 12,000 seeds were run. The two moved bounds were found as strict as before. One seed showed a task resting beside an idle node while its owner's disk was full, which `TaskAwaitsDisk` now covers.
