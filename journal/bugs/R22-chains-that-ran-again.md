# R22: with no fault, the steps of a chain ran many times

Found by a tester, in the review of e9aff426.

## How it showed

200 steps ran 3,323 times if each was given a list with another owner's handle inside, or carried a handle that was pending.
A chain that added 1 to a file's balance 30 times returned 108.

## Cause

A step is sent to *follow* the one before, and its worker runs it at once. Its outcome counted only if the leader's outputs were
ready at the moment that the leader ended. They were not if the owner had to fetch them, or if the runner held the outcome back until it was listed.
The sender, the worker and the runner each tried to foresee that, and did not agree. Every step behind the leader was then void, ran on, and was sent again.

## Fix

Nobody has to foresee it. A follower's outcome, even an exception, waits at the owner until its leader's outputs are ready, whichever of the two arrives
first (`crates/core/src/owner/followers.rs`). It is void only if those outputs are given up, and the rest of the lane is then told to stop.
The runner and the worker refuse only outputs with handles inside, and both do so before the follower begins.

## Tests

`test_each_step_of_a_chain_runs_once_with_no_fault` in `tests/bugs/test_attempts.py`, `…whoever_doubts_it` in `test_keeping_guards.py`, and two in `test_keeping.py`.
The simulator has three cases in `cases/doubted.rs`. Its new rule `RunsOnce` holds in every plan until the first fault, and 200 plans are run with their faults left out.

## Cost

An entry in a table for each follower. While a leader's outputs are on their way, its followers' outputs stay in the runner's store.

## Review

Chains of doubted and plain steps ran once each with no fault, through drains, and with a driver that was paused or cut off for 14 s. A stall of 2 s ran finished steps again, which is mended.
[The design's page](../doubted-results.md#review) has the rest.
