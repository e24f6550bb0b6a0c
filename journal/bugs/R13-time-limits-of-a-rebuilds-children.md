# R13: a rebuild's children keep their time limits (open)

Found by a tester, in the review of e9aff426.

## How it showed

A rebuild's children keep their time limits, and the read hangs or fails.

## Cause

Files and lines are those of e9aff426.

- [lineage 6](../finds/lineage.md#6-the-children-of-a-rebuild-keep-their-time-limits): `runner/time_limits.rs:53` looks at `rank.rebuild`, and not at `ancestry.is_rebuild`.

## Fix

A parent whose child has a time limit is now [doubted](../doubted-results.md), so its owner keeps a copy, and the tester's case passes. If it is rebuilt all the same,
its children still have their limits. No fix for that has been tried.

## Tests

`pytest --runxfail tests/bugs -k "time_limit_does_not_lose"` runs its cases. `no_room_for_a_copy` in `tests/bugs/test_leftover_cases.py` shows what is left, and is expected to fail.
