# K35: a task that had just been handed back counted as starved (open)

No value was wrong.

## How it showed

Simulator seed 7924 broke `NoStarvation`: a task had been ready for 30 s while a node had room. The seed passed on two branches before they were merged.

## Cause

The task's node was cut off from the owner of a handle for 40 s, and kept the void attempt for that long. `TaskAwaitsNode` allows that, until 5 s after the cut. When the owner answered, the node handed the attempt back.
The submitter sent the task to another node within 4 ms, and the check came 2 ms later. It asked only whether that new node had been cut off, though the task had waited on the old one.

## What was tried

Whoever traced it thinks that the oracle is wrong here. The whole wait was excused while it lasted, and only the few milliseconds on the way to the next node are not. No change to the core would avoid those:
an attempt is void only after its read has waited 8 s, and a check can fall between any hand-back and the next start.

So the oracle was made to look, for one audit, also at the node that a task had just left. The case then passed.

A change to the core was built later. A node handed back a void attempt 11 s after it began, and did not keep it until the owner answered, so that the task ran again before it had waited 5 s.
The case passed, but three others failed before the run was stopped: `tasks_of_other_jobs_fail_in_time_without_a_verdict`, `another_job_is_told_in_time_that_a_workers_task_needs_its_silent_drivers_value` and
`a_task_that_raises_because_it_read_a_paused_drivers_value_runs_again`. It also repeats a task for as long as a cut lasts. So it was undone.

No fix is left to try. A node either keeps such an attempt for over 5 s, and a check can then fall on its way to the next node, or the task keeps running again. Seed 7924 itself passes now, since other changes have moved its timing.

## Tests

`a_task_that_is_handed_back_as_a_cut_heals_has_not_starved`, in the simulator's `cases`, scripts the seed's cut with 25 lengths, and is expected to panic.

## Review

That change was undone. It makes the oracle pass runs that it failed, and a failure is not to be answered with a wider exemption.
