# T1: with no verdict, reads of a dead owner's handle outlasted the 10 s

[T4](T4-driver-that-hears-nobody.md) and [T8](T8-reads-of-the-own-driver.md) have the same cause and the same fix. This file has what they share.

## How it showed

- **T1.** With no verdict, a task's argument, a `get` in a task and `pickle.loads` took 309 s, or for ever. Two machines of three losing power was enough.
- **T4.** A driver that heard nobody learned of a worker's death after 19 s.
- **T8.** A task's read of its dead driver's handle was never answered, and its worker was killed after 19 s.

## Cause

Only a direct read gave up without a verdict, and only if its reader had evidence that it was not itself cut off. The error was the same
as for a real death, so each exception existed to keep a wrong guess from ending a job.

## Fix

One rule, in `node/presumption.rs`. A read that has waited 8 s on an owner that does not answer fails, wherever the reader is. The error is
provisional: it says that it is not confirmed, and nothing is discarded.

- A task that needs such an owner's value stalls, so its readers get the same error. A name is loaded, and keeps its hold (L6).
- An attempt that was shown the error, directly or through a stalled task, is void and uses no retry. It waits on its runner, which tells
  the task's owner (`Shelved`), so that the task's readers get the error too.
- That now goes for another job's attempt during a driver's grace period as well. Its outcome used to count, so a task that caught the
  error turned a pause of 7 s into a wrong number.
- A driver that hears nobody, or a node that cannot reach a task's driver, is probably the one that is cut off. It stalls no task, so a cut
  does not fail a driver's own handles. A node that is told that it is itself lost asks again.

`DriverIsolated`, `WorkerIsolated` and `OwnDriverInGracePeriod` are gone from the oracle. `GaveUpWithoutHead` now covers the readers of a
task that gave up, and a worker's read of its own silent driver's handle.

**Left as it was:** the readers of a *task* wait for the verdict if the silent owner is the job's own driver, or if the task's node cannot
reach that driver. The error would otherwise be waiting for the driver when it woke, and fail its `get` of its own handle. They wait too if the task
keeps or returns a silent owner's handle, since its outcome is held back until its node is listed.

## Tests

- `tests/bugs/test_deadlines.py`: `every_way_to_read`, `head_and_driver_are_lost_too`, `hears_nobody`, `its_dead_drivers_handle`.
- New: `test_what_a_task_makes_of_a_paused_drivers_loss_does_not_count`, and the simulator's `the_readers_of_a_task_that_needs_a_silent_owners_value`.
- Replaced, since they required a read to wait. Each now requires the error, and that a later read is right:
  - `test_outages.py`: `…waits_out_a_cut_of_fifteen_seconds`, and `…only_a_verdict_makes_that_count`.
  - The simulator's `a_read_of_a_workers_handle_waits_out`, `an_owners_silence_does_not_count` (which now reads the driver's own task, through a longer cut
    too), `cannot_reach_its_driver_either_waits`, `takes_no_handle_from_a_name` and `the_workers_of_drivers_that_leave`.
  - `test_heads.py`'s `the_limits_hold_*` read again after a provisional error, and keep their limits.
  - `a_driver_gives_up_on_a_dead_owner_in_time` now allows 10 s in every case. Three cases in `headless.rs` count the driver's provisional error.
- Replaced, since they required that nothing ran again. Each now allows only the attempts that gave up to do so, once for each silence:
  `two_stalls_of_fifteen_seconds`, `cut_off_gets_the_right_answer[15]`, and the simulator's `a_silence_of_fifteen_seconds`, `a_second_silence`,
  `the_grace_period_outlasts`, `tasks_of_other_jobs_fail_in_time` and `a_task_that_raises_because_it_read_a_paused_drivers_value`.
  `two_stalls_of_fifteen_seconds` at first only bounded the number of runs. It now counts the attempts that gave up, and requires exactly one more run for each.
  The old count of six cannot be kept, since the contract now requires those runs.

## Independent review

Somebody who did not write it read the change and the replaced tests, and played 13 new scenes on real processes, shared with L5 and L6. T4 and
T8 were only read. One replaced case did not require the error, and now does. Two things are left:

- A task that catches the error still has its value accepted if the driver's pause outlasts the verdict. A head has then decided. See [L25](L25-fallback-values.md).
- The oracle accepts a provisional error that comes down from a task for as long as that task is pending, so it would miss one that is never withdrawn.

T4 and T8 were later played on real processes, by somebody who wrote neither.

- **T4 holds**, for a driver that is unplugged and one that is muted. `get`, `wait`, a future, and a `get` that also has one of the driver's own handles all end after 8 s.
  Its own handles wait, with a warning. `pickle.loads` and then `get` take 8 s each.
- **T8 holds** for `get`, `wait` and a future, with a head and with none. A task that polled with timeouts under 8 s only ever timed out, which T8's file takes up.
- Of what was left as it was, the readers of a task that needs its own driver's value were a bug, [T13](T13-another-jobs-reader.md). A task that only returns a silent
  owner's handle does not need that owner's value, and succeeds once there is a verdict. An error would fail a read that costs only time.

## Cost

- A script that is blocked on a worker's handle through a cut of 8 s or more gets an error, and must read again. It used to wait for 19 s.
- With no verdict to be had, so does one that reads its own task while that waits for a silent owner.
- An attempt that is blocked on a stalled driver for 8 s runs again, on a new worker. Measured: 10 runs of 6 such tasks, through two stalls of 15 s.
- Protocol: the message `Shelved`.
