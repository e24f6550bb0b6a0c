# R24: a lease outlasts a suspended machine (open)

Found by a tester, in the review of e9aff426.

## How it showed

A suspended machine's clock stops, so it empties a finished file, or frees a value under a live handle.

## Cause

Files and lines are those of e9aff426.

- [machines 5](../finds/machines.md#5-a-machine-that-was-suspended-empties-a-finished-tasks-file-or-frees-a-value-under-a-live-handle): the lease of 1.15 s is timed on the node's `Instant` (crates/node/src/shell.rs:387), so it is still good after the resume.

## Fix

- **A write trusts no clock.** Before a task empties a file or starts a subprocess, it needs a lease that was asked for after it began to wait.
- **A node compares three clocks** on each turn (`suspension.rs`). If the boot clock or the date has gained 50 ms on the monotonic clock, every lease ends,
  answers that were on their way grant nothing, and named values wait for late holds as they do after a time with no head.
  The core's own time is not moved, so a date that is set forward makes nothing expire.

## What is left

A virtual machine may stop all three clocks, and put its date right only later. Until then, an attempt that was queued
may start on what is left of its lease, though it writes nothing through Python, unless the pause came within 50 ms of another such write. And an owner there may free a named value that was loaded
during the pause, whose reader then gets `ObjectFreedError`. Asking the head before each such value is freed is left to try.

## Tests

`that_was_suspended` and `owner_was_suspended` in `tests/bugs/test_machines.py`. No real machine was suspended.
What is left is only reasoned. A library that stopped every clock did not show it, probably because the node reads the boot clock without the C library.

## Cost

A write that waits for a lease now takes a round trip to the submitter, at most once in 50 ms. On one machine, 2,000 appends took 0.06 s before and after. A step of the date keeps named values for 6 s more.

## Review

A round trip for every write was a regression, with no fault. On a node 20 ms from its driver, removing 1,000 files took 21 s, where it had taken 0.02 s.
A time limit stops in each such wait, so one of 2 s ended a loop that rewrites a file after 15 s. A run of writes now asks once in 50 ms, by two clocks, as a run of submits does.
That opens no new gap for a busy writer, which already trusted an answer that was on its way when every clock stopped. Such a loop still outlasts its limit by its round trips.

The tests are `round_trip_for_each_file` and `loop_that_rewrites_a_file` in `tests/bugs/test_held_up_tasks.py`. A step of the date was not tried.

## A request that is dropped unsent

Found by a tester, by reading, and not reproduced. A request for a lease waits in the outbox if the head has yet to name its addressee, such as the job's driver. A node that then heard its own verdict dropped the request,
and went on awaiting the answer, so it never asked that node again. It now forgets the request too. No test shows it.
