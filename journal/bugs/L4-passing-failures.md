# L4: a passing failure became permanent in dependent tasks

## How it showed

The only node of a platform rebooted for 20 s, or another job's driver paused for 9 s. The value read right afterwards, but a task that
had needed it meanwhile raised `NondeterministicTaskError` or `OwnerLostError` for ever, and so did all that depended on that task.

## Cause

`failing::inherit` ended a first run with whatever failure its input had, and the end of a first run is for good. Nothing told a failure
that would expire from one that would not. Waiting longer is no cure, since promise 4 wants the reader told within 10 s.

## Fix

A `Failure` now says whether it is provisional. A first run that meets such a failure stalls (`owner/stalling.rs`): it stays pending and holds
its handles, and its results show the failure until it next looks at its inputs. The flag travels with the failure, so dependents stall too,
whoever owns them. Provisional are the loss of a driver that may return, a want of workers, and a rebuild that lacks its platform, lacks room,
crashes or raises. A rebuild that differs on its own platform, or that brings nodes down, still fails its dependents for good.

A task may also read the value itself, from a handle inside its arguments. If that read has a failure that may pass and the task then raises, the
exception is provisional too, and the task runs again every 10 to 30 s. A task no longer follows a rebuild on another kind of platform, since it would act
on a value that may be refused.

A stalled task must end some time, because it holds its inputs. It lasts an hour for a driver, and for a platform while its result is held. Otherwise it lasts 5 minutes,
or 15 s if nothing holds its results and its error has been read or is an exception. A driver that has had its verdict may really be dead, so
a task that nothing holds then sleeps, as the tasks of [L5](L5-workers-that-the-runtime-ends.md) do, and keeps nothing in shared memory. `LoansOfSilentDriver` covers its table.

The oracle now refuses a final `OwnerLostError` from a task whose input's owner is a living driver, and no longer excuses a task that never ran
because a driver was only reported as silent. Its check at rest counts what a held, stalled task holds as referenced. A task that has raised for want of a value
does not count as ready for 30 s, and nor does one whose input exists only as a rebuild that differs.

## Tests

In `tests/bugs/test_lost_work.py`: `reboot_of_the_only_node`, `belongs_to_a_paused_driver`, `chain_behind_a_paused_driver`, `read_a_paused_drivers_handle` and
`rebuild_of_its_input_stops_raising`. In the simulator: `cases/stalls.rs`. None was replaced.

## Cost

All reasoned, not measured. The protocol has one more field in `Failure`, and one in `Outcome::Raised`. A provisional exception is abridged if it is large. A stalled task keeps its inputs in the store. A rebuild that keeps failing
is tried again every 10 s for as long as a task is stalled on it. A handle that `wait` has called ready may be pending again.

## Independent review

The diff was read, and four new scenes and 12,000 seeds were run. Three faults were found, and are fixed. A task whose handle had been dropped was given
up soon after its lender's verdict. So was one whose result only that lender held. And a provisional exception used up `retry_exceptions`' retries.

It also found that a task which caught such an error has its value accepted. That is still open, as [L25](L25-fallback-values.md).
