# H45: one late orphan still deadlocked a nested job

## How it showed

[H8](H8-orphans-fill-the-limit.md)'s test hung once, on a loaded machine with no head. That run left no logs, and 40 more under load passed. The same
hang came in 2 of 3 tries when the head was killed 2 s before the parent's node, so that the driver acted on the refused link at once.

## Cause

The parent's next attempt then reaches the node while one more orphan is queued there. The parent starts and blocks, and the orphan, being deeper, starts
at once. The orphan is now the newest blocked task, so the parent's new children no longer extend the stack. They wait for the pause of a flood at their
own depth, and that doubles with each of the 40 orphans that is shelved. This was read from the code, and the fix for it ends the hang.

## Fix

A task that is shelved, or whose submitter is a suspect, may never end. It now delays only the attempts of its own owner (`runner/worker_limit.rs`). It
still counts towards its job's part, so the other owners' tasks start one call stack at a time.

## Tests

`though_an_orphan_starts_after` in `tests/bugs/test_deadlines.py`. None was replaced.

## Cost

Reasoned: each parent that is lost with no verdict may leave its own flood of blocked workers behind.
