# A disrupted attempt does not count, and its worker goes

**The problem.** Four known issues gave a wrong value with no error after a fault, and each had been narrowed several times.

| Issue | What stood |
|---|---|
| [R18](bugs/R18-interrupted-worker.md) | Half a table, in a worker that served on after a fault's error because it had a thread, or because its task had wrapped a timeout. |
| [R85](bugs/R85-signal-in-a-native-call.md) | What a task made of a native `poll` that a shutdown's SIGTERM had failed. |
| [W151](bugs/W151-subprocesses-in-a-shutdown.md) | Half a subprocess's output, when a shell hid the signal that had ended it. |
| [L25](bugs/L25-fallback-values.md) | A fallback for the loss of a driver that was only paused. |

Each earlier fix tried to tell a harmful disruption from a harmless one, by exit statuses, by who had sent a signal, or by waiting a second.
Now the doubtful case is always treated as a crash. [The design](../docs/design/attempts.md#disrupted-attempts-and-workers) has the rules.
`worker/sigterm.rs` is gone, and so are the handlers, the wait and the wrappers of `os.system`, `os.waitpid` and `Popen` in `_worker.py`.

## An owner that exited with no fault

`acceptance/chaos.py --seed 11303` had failed promise 4 once: a value was read 11.5 s after its owner's process had exited. We ran that seed at c2763174 and listed the
workers that died with no fault aimed at them or their node, while a driver held one of their results. The run passed, but had two such workers, with three results. One exited
0.2 s after its thread had been given an `OwnerLostError`. So the cause is the retiring of disrupted workers, whose tables their node inherits. The checker fails only
if such a result is still held, and is read, 10 s later.

| Option | Verdict |
|---|---|
| Drop the table with the worker | It satisfies the checker by losing results that nothing had harmed. |
| Stay until the table is empty | A worker that caches its own `put` in a variable would never go. 40 cancels would leave 40 processes. |
| Stay while some node is listed for one of its results | Chosen. It is one look at the table's holders. |
| The same, with no limit | A job whose every task catches an error and returns a handle would keep a process for each handle. So a node keeps 12, and one for each CPU. Beyond that the oldest exit as before. |
| Also stay for its pending tasks | Built first. A child that can never run then kept a disrupted worker and its threads for the whole job. |
| `exec` a fresh interpreter in the same process | Not built. It needs no limit, but costs an interpreter's start in place of a fork, and a second welcome in the protocol. |

A worker that its node must kill, as for a forced cancel or an orphan that ignores its interrupt, still leaves its table to the node.

## Choices within the rule

**Not every disruption ends the worker's threads.** The first design ended them after any. But a cancel is no fault, and would have ended an unrelated, finished task's upload.
And no worker may be killed for an error that no head has confirmed. So only a final error does. After the others a worker takes no tasks, which is what prevents
the wrong value, and waits for what a script would wait for. Daemon threads no longer keep it, which closes two of the leaks under R18.

**A SIGTERM that reaches the worker before its node.** The worker used to sleep for a second before it died. Now the task's owner forgives three such deaths. That needs no timer,
and a task that signals itself still fails. Handing every such attempt back would run that task for ever.

**An attempt with a subprocess is discarded, and its worker is not killed.** A kill would lose the finalizers and threads that a drain waits for.

**The node asks the kernel whether it has been signalled.** Its order to drain passes through a handler and two threads. A subprocess that was signalled just afterwards could end,
and its task return, before that order came. So `HadSubprocess` makes the node read its pending signals, and then a flag that the handler sets. What remains is the instant between the kernel's
taking the signal off that set and the handler's first instruction. A `signalfd` would close it, but every thread of the process would have to block the signals.

**The node decides whether a caught error may pass.** The fix that was once undone for L25 told the worker with each failed read. A future's failure can be sent during one task
and collected during the next, which the worker would then have failed for good, since the node had not marked that attempt. Now the worker only offers the error, and the node's one mark decides.
A task that goes on to read the value is handed back at once, so its readers see no error.

## What it costs

Five runs of each build in turn, on a local cluster of two CPUs, on a machine that was busy with other work. Both builds were made without link-time optimization.

| | Before | After |
|---|---|---|
| Empty tasks a second | 65,800 to 79,900 | 52,800 to 88,700 |
| A task that runs `true` | 0.64 to 1.21 ms | 0.72 to 1.17 ms |
| Five tasks whose subprocess dies of SIGTERM | 3.0 s | 0.01 s |
| 100 tasks that each start a thread, time out and raise | 0.20 to 0.33 s | 1.17 to 1.49 s |

The first two differences are lost in the noise. Each task makes one more system call, a `waitid` of 0.56 µs. A disrupted task costs the start of a worker, 12 ms here, and
then that worker's imports and caches. The rest is paid only in a shutdown: one that signals every process repeats the running tasks, and one that signals
only the node repeats those that have had a subprocess.

## Under load

Chaos seeds 11303, 11304 and 11305 passed, and in none did a worker exit with no fault while a driver held its result.

A throwaway script kept three nodes busy with tasks that have `max_retries=0`, and that write a file in two parts through a shell which hides its status. About every 1.5 s a node was
killed, paused for 2 s, or shut down: SIGTERM to the node, and then to its descendants, newest first.

| Build | Tasks | Shutdowns, kills, pauses | Wrong values | Wrong files at the end |
|---|---|---|---|---|
| c2763174, writing in place | 6,528 | 12, 9, 4 | 6 | 15 |
| This one, with `tenure.output` | 10,560 | 18, 9, 9 | 0 | 0 |
| The same, with another seed | 11,712 | 27, 11, 5 | 0 | 0 |

Killed workers left 59 and 126 drafts in those two runs.

## Tests that were replaced

| Test | It pinned | Now |
|---|---|---|
| `test_a_tasks_fallback_counts_if_the_lender_has_lost_power` | The fallback's value. | `…ends_with_the_error_that_it_caught_if_the_lender_has_lost_power` has the same script, and requires the error within 10 s. `…counts_if_the_lender_is_plainly_gone` keeps the fallback for a final loss. |
| `test_a_worker_survives_sigterm_but_what_its_task_starts_does_not` | That the worker survives. | `test_a_task_can_terminate_what_it_starts` has its other half. `test_a_task_that_signals_its_own_worker_fails_in_the_end` counts the runs. |
| `test_a_signal_that_a_worker_survives_does_not_fail_a_native_call` | The same. | `test_a_signal_to_a_worker_does_not_fail_a_native_call` adds SIGHUP, `max_retries=0` and the number of runs. |
| `test_a_shutdown_leaves_a_task_alone_if_only_an_earlier_one_had_a_subprocess` | One run, with the worker signalled too. | It signals only the node. `test_a_shutdown_of_every_process_uses_no_retry_and_loses_no_handle` has the other case. |
| `test_a_task_that_terminates_its_own_subprocess_runs_once_in_a_drain`, and `test_a_drain_does_not_repeat_a_task_that_ends_its_own_subprocess` | One run after SIGTERM to the node. | `…runs_again_only_in_a_shutdown` and `test_only_a_shutdown_repeats…` require one run after `tenure drain`, and two with no retry after the signal. |
| `test_a_task_that_reaps_what_an_earlier_one_terminated_runs_once_in_a_drain` | The same. | It drains by the command. |
| `test_a_node_in_a_container_drains_when_a_shutdown_signals_every_process` | One run, as the sign of a drain. | It leaves the worker out, and requires the same. |
| `test_a_shutdown_does_not_cut_short_what_native_code_reads` | The whole sum, from one run on the only node. | The whole sum with no retry, from a second run if the worker was signalled. |
| `test_a_running_task_is_interrupted_and_its_worker_is_retired_but_not_killed` | That the worker exits while its result is held, and leaves it readable. | It reads the result and drops it first. `…lives_while_its_result_is_held…` and `…only_the_latest_disrupted_workers_stay…` cover a held result, before and after the exit. |
| `test_a_worker_that_restarted_for_its_variables_is_like_any_other` | The same. | It reads the result from the living worker, drops it, and then requires the exit. |
| `test_a_module_that_arrives_after_its_worker_has_been_ended_does_no_harm` | In passing, that SIGTERM uses a retry. | The task runs again, and stalls its driver only the first time. |

The simulator's workers now exit after a final error whatever threads they have. Its tasks catch no error and get no signal, so those parts are tested only on real processes.

## Known issues

R85 and L25 are closed. So are R18's wrong answers after a fault, and W151's behind a shell. These are now stated limits: half a table in a pool's worker or after a timeout that the task catches and survives,
a subprocess that is signalled before its node, and the repeat of a task that had a subprocess. Still open: each cancel leaves a worker that has pickled a handle, or that has a thread which is no daemon and never ends.
