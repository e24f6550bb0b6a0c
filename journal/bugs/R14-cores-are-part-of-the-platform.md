# R14: machines with different cores or packages count as one platform (open)

Found by a tester, in the review of e9aff426.

## How it showed

Machines with different numbers of cores, or half-upgraded packages, count as one platform.

## Cause

Files and lines are those of e9aff426.

- [operating 6](../finds/operating.md#6-machines-with-different-numbers-of-cores-count-as-one-platform-so-finished-results-are-lost): python/tenure/_platform.py:41-56 has no count of cores, and no NUMBA_NUM_THREADS. crates/core/src/owner/verifying.rs:81 takes one differing run on the "same" kind as final.
- [lineage 8](../finds/lineage.md#8-smaller-ones-each-lost-data-each-with-a-test-and-a-control-3-of-3-runs) has the cases and their causes.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The case of R14 in `tests/bugs/open.txt`, from `test_operating.py`. `pytest --runxfail tests/bugs -k "as_many_cores or different_numbers_of_cores"` runs those and their controls.
