# S10: the search for cycles made some ordinary jobs quadratic

It came with the fix for [T6](T6-memory-that-was-kept.md).

## How it showed

5,000 tasks each returned the handle of one list of 50,000 handles, and their own handles were `put` before they had finished. They took 5.0 s, where they took 0.12 s at d808c23.

## Cause

Each such result walked all that it led to as it finished, on its node's thread.

## Fix

They are only noted. Each review, every 2 s, walks from all of them at once, and forgets those that no cycle leads to (`owner/results/cycles.rs`). The job takes 0.06 s.

## Tests

`search_for_cycles_is_not_repeated` in `tests/bugs/test_leftovers.py`. None was replaced.

## Cost

An owner that keeps making such results walks what they lead to every 2 s.

## Review

An independent attack tried a ring of five values with 1,000 handles behind it, held only through two containers, with a node killed and
without. Nothing was freed early, and the memory came back.
