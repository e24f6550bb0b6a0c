# S27: tasks went to an excluded node while the healthy ones were only late

## How it showed

In the simulator, both healthy nodes paused for 1.2 s. Three more tasks than with no pause then failed on the sick node, and only one was a trial.
A task with no `retry_exceptions` that raises there fails for good.

## Cause

A fix under [S13](S13-more-seeds-that-fail.md) gave late nodes no tasks during a roll call. It marked them as suspects with no time of suspicion, so they counted as long silent, which is worse than excluded.

## Fix

A late node is waited for at first, for 3 s, like any suspect (`policy/roll_call.rs`).

## Tests

`tasks_wait_for_healthy_nodes_that_pause_for_a_moment`, in the simulator's `cases`, fails without the fix.

## Cost

Tasks wait for up to 3 s for a late node, where they went to the excluded one at once.

## What is left

An idle node that the roll call pings still counts as long silent until it answers, which takes one round trip. That has no test.

## Review

Read, and nothing was found. With the pause, 10 or 11 tasks fail on the sick node, against 10 with none. Without the fix it is 13 in every seed, so the test's allowance of one does not hide the bug.
