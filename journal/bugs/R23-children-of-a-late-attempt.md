# R23: an obsolete attempt submits a child that leaves a finished file short (open)

Found by a tester, in the review of e9aff426.

## How it showed

After a pause of 4 s, an obsolete attempt submits a child that leaves a finished file short.

## Cause

Files and lines are those of e9aff426.

- [attempts 3](../finds/attempts.md#3-after-a-4-s-pause-of-a-node-a-job-that-ends-well-leaves-its-finished-file-cut-short): runner/long_runs.rs:37 `allows_submit` lets an attempt that is already `Halt::Obsolete` submit. The child's lease comes from the parent's own node, and owner/repeats.rs `on_job_ending` counts only the parent as a repeat.

## Fix

- **A submit waits for a lease**, as a subprocess does. If the task has succeeded meanwhile, the worker is killed there. A run of calls asks
  its node once in 50 ms, and a task that is younger than that does not ask. If no answer comes in 1.2 s the call goes ahead,
  and the child's writes wait for the driver instead. A wait without that end was built first, and kept tasks from submitting while their driver was away.
- **Descendants of a repeat count as repeats**, so the end of the job waits for them. That covers the children of an earlier try, of an attempt
  that is still out when another returns, and of a rebuild. Those that have not begun by then do not begin, unless something holds their results.

`node/descendants.rs` finds them. A runner remembers each attempt's children. If any is unfinished when the attempt ends, the runner tells the
submitter, which keeps a *branch* to it. Orders pass down attempts and branches, through tasks that have finished. A branch is dropped once nothing below
it is unfinished, or nothing above it.

A child that was submitted before its parent was given up still runs, since its handle may have been passed on. What that leaves is
part of [W70](W70-running-attempt-behind-a-cut.md#second-attempt).

## Tests

`late_attempt_leaves_a_finished_file` in `tests/bugs/test_attempts.py`. `submits_no_task` and `descendants_of_an_earlier_try` in
`tests/bugs/test_given_up_attempts.py`.

## Cost

While a task's submitter is paused or cut off, the task's calls may each wait 1.2 s.
`shutdown` may wait for a repeat's descendants, for 10 s plus three times their longest run.

The protocol has three new messages. An attempt that ends before its children costs two of them, and one that waits for its children costs none.
An endless chain of tasks that each submit the next is remembered for as long as one of its ancestors is running.

## Review

Two regressions were found, and mended. Their tests are in `tests/bugs/test_held_up_tasks.py`.

- **A late attempt that had opened its file in native code was killed at its next submit**, and the finished file stayed empty. A pause of 3 s was enough.
  A worker that is part-way through a file, by the rule of `workers/writes.rs`, now submits without waiting. Its children count as repeats. The test is `with_its_file_open`.
  As in W70, that rule misses a library that has begun to write at chosen offsets.
- **A task that only submitted was killed, and ran again**, once its submitter had been silent for 25 s with no head. That kill is now only for waits that have no other end.
  The test is `killed_for_submitting`.

Nothing was found by random nested programs that rewrite a file, while nodes were killed, paused and cut off, the head restarted and the driver paused. With no fault, no task ran twice.
Submits from callbacks, threads, `asyncio` and a signal handler did not stall. One `cancel` ended a chain of 36,000 tasks that each submit the next, and let every `finally` finish.

What is left: a node keeps about 80 bytes for each child of a running task, even a finished one, where it kept under 20. Those children are needed only for a second, forced `cancel`.

## Review of submits with a file open

**A log that was opened with `"w"` lets a late attempt submit again.** It counts as a file that is part-way written, for as long as the worker has it. The child then empties a finished file while the job runs,
and a reader finds it short. The end of the job waited for that child, so the file was whole afterwards. With a log that appends, the attempt is stopped. It depends on a race, and the test is `with_a_log` in `tests/bugs/test_small_mends.py`.
A runner could refuse to start the children of an attempt that it knows to be obsolete, or hold their writes.

## Outcome

Tried. Each submit in a worker waited for the lease that a write needs, whatever files were open. `late_attempt_with_a_log` passed, in one run of a case that depends on a race, and `with_its_file_open` still did.
But a task that only submits was again killed and repeated while its driver was away (`killed_for_submitting`), so it was undone. Waiting in that way only while a file is part-way written needs a change in the native module, which was not built.

An attempt whose owner has died may no longer submit, and [its descendants count as repeats](R175-orphaned-grandchildren.md).
That page also shows why children are not stopped once they have been submitted: it breaks the promise that a submitted task runs.
