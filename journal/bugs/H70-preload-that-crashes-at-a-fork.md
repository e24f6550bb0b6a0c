# H70: a preloaded module that crashed at a fork broke the node

## How it showed

Every task on it failed with `WorkerStartError`, and its log named no module.

## Cause

The marker of [H18](H18-preload-crash.md) was removed before the trial fork that follows each import.

## Fix

It stays until that fork is over (`_preload.py`).

## Tests

`crashes_at_a_fork` in `tests/bugs/test_lost_work.py`.

## Cost

That of H18.

## Review

A module that crashes in the forked child, and not in the parent, was still preloaded, so every task failed. The trial child's exit
status now counts. Test: `crashes_in_a_forked_child`.
