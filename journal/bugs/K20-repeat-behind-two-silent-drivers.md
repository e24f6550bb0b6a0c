# K20: a task that had returned a silent lender's handle ran again after its own driver's verdict (open)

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

The runner's holds end at the verdict. It first asks the owners to retain the handles inside, as it does for an outcome that it has sent. If a worker's handle is refused
all the same, because that worker has died meanwhile, the task runs again and uses no retry. So it is for a third driver's handle that the task's own driver did not hold, such as one that the task loaded by name.
That used to cause a repeat at once. The output is now used if that driver grants the handle.

## What is left

The task still runs again if that third driver has a verdict too, which takes three silent drivers at once. Nobody can then say whether it has freed the result. To use the output
could hand out a freed handle, and to wait could take for ever, since that driver may be dead. A repeat is what promise 5 allows. No fix is left to try.

## Tests

`has_returned_a_silent` in `tests/bugs/test_checked.py`. In `crates/sim/tests/cases/silent_drivers.rs`, `a_task_that_has_returned_a_silent_lenders_handle…` and
`a_withheld_output_serves_the_next_task…` fail without the fix. So does `a_task_that_has_returned_its_own_handle_too…`.
`a_withheld_output_is_not_used_if_the_worker…` has the worker or its node die first. `a_task_that_has_returned_a_third_drivers_handle…` failed before the last change.
`that_third_driver_has_a_verdict_too` requires that no freed handle is handed out, and `three_silent_drivers` shows the repeat, and is expected to fail.

## Cost

A new message, so a new protocol number. An outcome that is withheld for over 250 ms is sent twice, and the driver keeps the copy until the attempt ends.

## Review

This was before workers' handles were accepted. Somebody who did not write the fix tried to break it, and found one fault. It is mended.

The driver used the copy even if its verdict had just stopped an earlier attempt of that task, on a node that had paused and come back. That attempt may have
left a file short ([W9](W9-repeat-cut-short.md)), and before the fix the task ran again. It now does so again whenever another of its attempts is lost at the verdict.
`a_withheld_output_is_not_used_if_another_attempt…` fails without that. The cost is a repeat, even if that attempt's node had died long before.

These found nothing:

- 2,000 random scripts in the simulator, each with a driver that is silent past its verdict, and most with a silent lender. They had chains, several outputs,
  nested handles, threads that outlive their task, random values and cancels. Nodes and workers crashed, paused, drained or reconnected, and some drivers had a second verdict.
  Two mistakes in the scripts were mended first: a firewall around a driver that has a CPU, and a sleep that was longer than the oracle's limit for a stall.
- Hostile `Withheld` messages for outstanding and ended attempts, repeated, mutated and mixed with `Ended`, and then the node's own verdict. About 10,000 such verdicts caused no panic.
  The `expect` in `end_withheld_attempts` holds, since a copy is admitted only for an outstanding attempt and goes when that ends.
- Real processes, with four chains of three tasks and a lender that had dropped its handle. After a pause or a cut of the driver, the first task of each chain had run once.
  With two nodes killed too, one ran again. Every value was right.

Those scripts and that change to the fuzzer were not kept. `make fuzz-core` has no step that gives a node its own verdict after a `Withheld`.

Accepting workers' handles was reviewed later, by somebody who did not write it. The child's worker was killed, or its node lost power, before, at and after the driver's return
(`breaks_no_rule_if_its_childs_worker`). The oracle found no broken promise.

So was accepting a third driver's handle. That driver was silenced in each way, before and around the return of the task's own, for 12 or 22 s, and either kept its handle or had let go.
The oracle found no broken promise, and no freed handle was handed out.
