# The kernel ends an attempt at its lease, and confines one that overlaps

[Leases](leases.md) keep two ordinary attempts of a task apart. This page has the kernel's part: the filter, the timer and the checks of both.
They replace an audit hook and a look at each worker's open files, which guessed which writes were safe and could not see native code.

## The filter

It is a list of allowed system calls, compiled by `seccompiler`, and put on every thread. It goes on after the function is loaded, and before its arguments
are unpickled, since that runs the user's code too.

| Option | Outcome |
|---|---|
| Kill at any other call | Not built. A filter cannot read a path, so `tenure.output` could not be allowed without allowing every rename. |
| A supervisor, through seccomp's notifications | Not built. It needs Linux 5.5 and another thread, and the crate does not offer it. |
| Trap, and let a handler of `SIGSYS` look at the path | Chosen. The handler repeats an approved call with a sixth argument that the filter knows. If the signal is blocked, the kernel kills, which is the safe error. |

The handler approves calls on drafts, `/dev/null` and named semaphores, and the runtime's own writes to its cache of the job's code. It answers a `mkdir` of an existing folder itself.
Descriptors that were already open are barred by number, and the runtime's own are known by inode. A shared writable mapping refuses the whole attempt.

What the first version got wrong, found by running libraries under it:

- `rustix` asks `prctl` for the page size, so the first large `put` ended the worker.
- Importing joblib, and so scikit-learn, links and removes a named semaphore.

NumPy, pandas with Parquet, SciPy, Polars, Numba, QuantLib, threads and `asyncio` ran under it, all but NumPy imported late. `pwd.getpwuid` opens a socket to `nscd`, so its task waits.
The filter compiles for aarch64 with no warning from Clippy, and the two numbers that it spells out match the kernel's headers. Each call that is allowed only on x86-64 has its newer form in the common list. It has not been run there. A file that a confined attempt creates with `O_EXCL`, or appends to, is only as safe as after a crash.

## The timer

A `CLOCK_BOOTTIME` timer kills the fork server, whose lifelines kill the workers' groups. Only that process can set its own timer, so the node holds back a worker's next task
until the fork server has confirmed one that is early enough. A `timerfd` could be shared with the node, but cannot send a signal. A fork server that does not answer for 10 s is killed with its
workers, which uses no retry. The cost of that round trip was not measured.

On real machines that was not enough. A frozen process does not act on `SIGKILL` until it is thawed, so workers ran for 2 to 10 ms while the fork server exited, and any whose sleep had
ended wrote its file. `SIGSTOP` cannot show that. Each worker now has a timer of its own, which a thread sets from a word in shared memory. That thread wakes whenever the node moves the timer.
The price is that a worker which is stopped alone for 25 s, on a node that has work, is killed.

## The model

`crates/model` now has cuts and stalls that outlast a lease. Its new properties are that no two attempts write one file at once, that every file is whole once the driver has its value, and that a confined worker gets no ordinary attempt.

With ticks and pings in every order, one task under a stall had passed 1.4 million states at depth 17. Delivering those at once, in the new scenarios only, leaves 5,969.

**It found an overlap** after 10.6 million states of `--faults stall childs-file`. A node woke, answered a sweep before its killed worker had exited, and then granted that worker's child a lease.
The core now revokes such leases at once. That search has since ended with no broken property, after 27.9 million states and [one correction of a property](orphans.md#tests-that-were-replaced). The rest of `make model-check` has not been run. The model has one outage at a time, and did not show a later bug that needs two.

## A load that its owner has not confirmed (K13, R24)

`pickle.loads` could raise `OwnerLostError`. But it is documented to return a handle whose read raises, and `acceptance/chaos_client.py` calls it with no handler, so that client would crash.
Returning a dead handle is [L6](bugs/L6-names-of-silent-owners.md) again, in which a pause costs an answer for good. No runtime can keep the value, so both are now stated limits. The simulator's cases still show the loss.

## Idle workers after cancels (R18)

A name no longer keeps a worker if the interrupted task itself pickled it. What earlier tasks have left still keeps it, without limit.
Killing the oldest beyond 12 was tried and undone: in the simulator's `five_hundred_tasks_that_give_up…` it killed threads that were still at work.

## Replaced tests

| Test | It pinned | Now |
|---|---|---|
| `…_grandchild_of_a_crashed_task_finishes_the_file_that_it_has_emptied` | An orphan finishes its file. | It is dead before the retry begins, and the retry's file is whole. |
| `test_an_orphan_removes_no_file_and_an_earlier_tasks_thread_finishes_its_own` | Both. | No file is removed, and the worker is dead. |
| `test_an_earlier_tasks_thread_outlives_an_orphan_that_has_no_file` | The thread lives. | It dies, and the worker's result can still be read. |
| `test_a_child_that_removes_its_partial_output_…[crashes]`, `test_a_backup_that_loses_its_race_…` in `tests/state` | Expected failures. | Each requires the stated limit exactly. |
| `test_a_next_try_that_skips_a_file_…[parent_crashes]` | The orphan removes its draft. | The file is whole, and exactly one draft is left. |
| `test_cancel_stops_the_grandchild_of_an_earlier_try[crashes]` | Its `finally` runs. | It is dead before the retry begins. |
| `test_a_task_is_not_killed_for_submitting_while_its_driver_is_away` | One run through 30 s. | One through 20 s, and exactly two through 30 s, with `max_retries=0`. |
| `test_an_attempt_that_comes_back_after_its_task_has_returned_…`, and its twin for Python's `open` | The file is emptied and refilled. | It is never short. |
| The fixture `overlapping`, and the two `test_a_pause_…` | Marks made with `mkdir` and `touch`. | Marks that a confined attempt can make, so that the attempts still overlap. The assertions are unchanged. |
| `test_a_node_in_a_container_drains_…` | The worker was spared. | A third case signals it too. All three require a value to be handed over. |

The cases of `tests/membership` are listed with [leases](leases.md).

Closed: W70, R175, R23, R180, R181, K12, and W9 for repeats. Stated limits: R176, W9 for backups, K13 and R24.
R112 is still open. Once the fixture made attempts overlap again, three cases showed that a first attempt which hangs was no longer stopped. It now is, if no confined attempt can replace it.

Not done: the oracle's `BothCopiesLost` is as loose as [the review](review-of-replaced-tests.md) found it.

Three tests that reviewers had found weaker than their originals were replaced again. All pass with no change to the system.

| Test | What it had lost | What it requires now |
|---|---|---|
| `two_attempts_within_reach…` | The second attempt was killed before it gave its sign, so the node stayed paused until its lease had ended. | The node resumes once the second attempt has tried to truncate the file. The first attempt gives the result, the file is whole, and no other attempt has rewritten it. |
| `a_pause_leaves_no_half…` | The kernel ended the second attempt, so nothing raised and `retry_exceptions` played no part. | The original program, with a lock that is tested before it is taken. The second attempt raises an `OSError` in one case, and is killed in another. |
| `a_withheld_output_is_not_used_if_that_third_driver…` | Half of the timings could have no repeat, for any reason. | The original 12 timings each need exactly one repeat. One without passes only if its replay shows the driver receiving the outcome before its own verdict. |
