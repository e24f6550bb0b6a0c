# Killing a frozen attempt's subprocesses, and where the rules for faults stand

## The problem

[On real machines](actors-and-streams-on-machines.md#a-frozen-node-outlives-its-lease), 5 of 12,532 files were wrong after a freeze of over 25 s. Under the freezer of cgroup v1 a killed process
exits only when it is thawed. So the fork server's lifelines closed after the thaw, and subprocesses raced them. The kill must be pending in each subprocess before the thaw, with no process of the node running.

## Options

| Option | Outcome |
|---|---|
| A timer kills a leader whose death kills the rest, such as the first process of a PID namespace | Not built. The leader must run to exit, which is the same race. |
| A watchdog outside the frozen group | Not built. An unprivileged node cannot leave its group. |
| A loopback connection with one unacknowledged byte | An earlier probe fired at 8.43 s for 8 s. Its error grows with the back-off, and a pending timer cannot be brought forward. |
| A loopback connection whose keep-alive probes go unanswered | Chosen. The kernel compares `TCP_USER_TIMEOUT` once a second, so it can be moved either way. `IP_MINTTL` drops the answers. |

It should be at most 1.08 s late. That is reasoned from the kernel's timer wheel, and was not measured. While a node has leased work, each worker costs two more descriptors and two loopback packets a second.
The first task after 2 s of idleness waits for a connection for each worker. Neither cost was measured, and it has been run only as root.

Nothing was deleted. TCP's clock stops while a machine is suspended, so the timers of the fork server and the workers are still needed.

## The slack

| Node's kill | Kernel's kill | Groups, at the latest | Next attempt | Outcome |
|---|---|---|---|---|
| 24.1 s | 24.8 s | 25.98 s | 26.5 s | Eight simulator cases failed, which allow 26 s from the fault. |
| 23.75 s | 24.35 s | 25.53 s | 25.8 s | A newer case, of a fleet too large to sweep, took 26.02 s. |
| 23.75 s | 24.3 s | 25.48 s | 25.7 s | Chosen. No case's limit was changed. |

## Results

Somebody who wrote none of it ran six freezes of 28 to 38 s on real machines, with the second row's times. Of 2,389 awaited files that subprocesses wrote, none was wrong, and no attempts overlapped.
**Subprocesses that had left their worker's group or session spoiled 35 of 1,305 files.** No lease stops those, as the guarantees say.

`subprocess_that_thaws_first` passes unchanged, without its mark. `subprocesses_of_a_frozen_node_run_no_more` is new, and uses a real freezer. It has not been seen to fail without the timer.
The model's steps through a long outage follow the new times, and so does one planted bug. Nobody else has checked those two changes.

## Waits and steps that were not mended

- **A confined attempt's exception still waits for the lease.** The filter lets `stat` and reads through unseen. So a division by zero looks like an error that the first attempt's lock file has caused,
  and counting it would let a cut fail a sound task. A sound mend must record whether the attempt has looked at any file. That was not built.
- An actor that is sent to a node which has just fallen silent still waits for the lease.
- [The three long steps](bounded-steps.md#what-is-still-one-step) are as they were.
- The two waits that [only the simulator has shown](second-copies.md#cost) still have no case.

## The known issues that the rules were to close

Each entry is a part of a test's name. They were matched by name, and not run again for this page.

| Rows | State | Tests |
|---|---|---|
| W70 | Closed, and a long pause of the driver is a limit | `attempts_within_reach`, `writes_its_file_in_parts`, `through_a_long_pause` |
| R175, R23 | Closed | `grandchild_of_a_task_on_a_silent_node`, `late_attempt_with_a_log` |
| W9 | Closed for repeats, and by `tenure.output` for backups | `polls_under_a_lock`, `backup_that_loses_its_race` |
| R176 | A limit | `removes_its_partial_output`, `skips_a_file_which_is_there` |
| R18 | The half table is closed. Idle workers after cancels are open. | `reads_timeout_ends`, `half_filled_table_beside_a_thread` |
| R85 | Closed | `signal_to_a_worker_does_not_fail_a_native_call` |
| W151 | Closed, and the repeat is a limit | `reached_the_subprocess_first`, `terminates_its_own_subprocess` |
| L25 | Closed | `does_not_count_after_its_verdict`, `rebuilds_passing_error` |
| R157, W4d, R51 | [Closed](pool-of-one.md) | `lost_worker_breaks_its_pool`, `rows_that_calls_wrote` |
| R8, R13, R120, R124 | Closed, as is [R105](second-copies.md#known-issues) | `added_a_cache_to_it`, `no_room_for_a_copy`, `second_copies_are_leaving`, `starts_no_task_while` |
| R10, R14 | Limits, which `keep=True` avoids. R14's wait beside an idle node is open. | `encoded_traceback`, `divided_by_the_cores` |
| P1, K14, K40 | [Limits](stated-limits.md) | `runs_beside_it_on_one_licence`, `never_announced`, `damaged_just_after_a_read` |
| K13, R24 | [Limits](confined-attempts.md) | |
| R151 | Closed | `left_fork_finishes` |
| R5 | The planted code is closed. The refusal of a folder with mode 777 is open. | `subprocess_that_is_already_running` |
