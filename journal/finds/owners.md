# Owners under faults, at e9aff426

Tests are in test_owners_under_faults.py. Paths are under crates/core/src. Causes were read in the code.

## 1. A dependent runs on a value that its owner has refused (two triggers)
- Kind: **wrong** (side effect from a value that no reader can ever get). Promises: C14, B5, C12.
- Trigger a (no fault): `b = publish.remote(a)`, `cancel(a)`, and `a` catches KeyboardInterrupt and returns a partial value. `get(a)` and `get(b)` raise TaskCancelledError, but `publish` runs on the partial value.
- Trigger b (one killed node): a result that has been read is rebuilt with another value. A dependent that is submitted during the rebuild runs on the second value and writes it out. Only afterwards do reads raise NondeterministicTaskError.
- How often: 7 to 9 rounds in 10 for each trigger (the follower races a Stop), so each test has 10 rounds, and failed in 5 runs of 5. Control: the dependent has SPREAD, so it is not sent ahead as a follower, and never runs.
- Cause: the runner starts a follower on its leader's outputs with no word from the owner. a: `runner/slots.rs` `conclude` makes outputs followable although `slot.halt` is `Cancelled`, and `owner/ending.rs:298` takes followers back only if the run succeeded. b: `owner/starting.rs:389-402` lets a first run follow a rebuild. It guards against another platform ("a follower would act on that value"), and not against a different value on the same one.
- Fix: a: not followable if `slot.halt` is set, plus the fix of 2. b: send the expected digests with a rebuild's attempt and have the runner compare before `meet`, or let no first run follow a rebuild of a seen value.
- Tests: `test_dependent_of_a_cancelled_task_does_not_run_on_what_that_returns`, `test_no_task_is_given_a_rebuild_that_differs_from_the_value_that_was_read`.

## 2. Dependents of a cancelled task hang for as long as it stays in native code
- Kind: hang. Promise: C14. No fault.
- Trigger: `b = g.remote(a)`, `cancel(a)` while `a` is in a long native call (first seen with `hashlib.pbkdf2_hmac`) or ignores the interrupt. `get(a)` raises at once. `get(b)`, and the whole chain behind it, blocks until a's attempt ends.
- How often: every run. Control: SPREAD on the dependent, which fails at once.
- Cause: `b` is `Phase::Placed` as a follower, so the wake-up in `owner/starting.rs:122` ignores it, and `owner/ending.rs:298` calls `take_back_followers` only for `RunEnd::Succeeded`.
- Fix: call it for a failed run too.
- Test: `test_dependent_of_a_cancelled_task_fails_while_that_is_in_native_code`.

## 3. A rebuild that nobody wants any more is never called off
- Kind: leak (and needless repeats). Promises: B3, B10.
- Trigger: one killed node; a `get` that times out, or a dependent, begins a rebuild; the program cancels and drops every handle. If no node fits the rebuild (the GPU node was the one that died), its inputs stay in shared memory until the job ends (64 MiB put, watched for 40 s; `explain` says "1 pending task"). If one fits, all 40 steps of a chain run again for nobody. `cancel`, even with force, does nothing to it.
- How often: every run. Control: no read before the drop: memory goes, nothing runs.
- Cause: `owner/table.rs:549-566` sweeps an unheld result but never ends its task's rebuild run, whose cover holds the inputs (`owner/tasks.rs:455`). `owner/failing.rs:231` ignores `cancel` for a rebuild.
- Fix: when the last held output of a task with a rebuild run is released, end that run if it is Waiting, Ready or Resting, and send `Stop::IfQueued` if Placed. Its inputs are then released, and the ancestors follow in turn.
- Tests: `test_inputs_are_reclaimed_once_nobody_wants_the_rebuild_that_waits_for_a_node`, `test_finished_chain_stops_running_again_once_nobody_wants_its_rebuild`.

## 4. Until there is a verdict, results that share a lost history each replay all of it
- Kind: late (quadratic repeats, with their side effects). Promises: B7, B10, D5.
- Trigger: a node dies while there is no head, and 40 snapshots of a 40-step chain are read one by one: 820 steps run, for 40. A 20 x 20 shuffle: 420 runs for 40. The same figures come **with** a head if the node falls silent (SIGSTOP, as for a loss of power) and the tasks are short enough to be replayed between 3.5 s and the verdict at 6 s.
- How often: every run. Control: the same kill with a head: 40 steps.
- Cause: `owner/replicas.rs` `on_rebuilt` archives shared ancestors only while `books.lost` is not empty, and only `copies::on_node_lost` (the verdict) fills that. `prune_lost` also wants `Value::Absent`, which a value on a suspect is not. By the code, copies lost to a damaged disk (`on_dropped`) are missed too.
- Fix: fill `lost` from `stored_on(node)` when a rebuild first begins for a suspect's value, and in `on_dropped`; prune by `!is_available`.
- Test: `test_results_that_share_a_lost_chain_replay_it_once_with_no_head`.

## 5. A task is killed at its time limit while it only waits to have its CPU back
- Kind: error. Promise: D9 ("Waiting for a CPU does not count"). No fault. The guide's "includes time spent in `get`" may be read to allow it. R25 is its like for rebuilds.
- Trigger: a parent with `timeout=3` blocks briefly on a child, and another task takes the CPU that it lent. The child's value is ready at once, but the node holds the answer back for 4 s (by the code, 16 s if the CPUs are in use twice over), and then raises TaskTimeoutError or uses a retry.
- How often: 8 of 8. Control: the neighbour ends at once.
- Cause: `runner/time_limits.rs:36` stops the clock only for leases, and not while `runner/lending.rs` `try_to_resume` holds the worker's answer.
- Fix: stop the clock also while `held_answers` has a read of that worker.
- Test: `test_wait_to_have_a_cpu_back_does_not_count_against_a_time_limit`.
