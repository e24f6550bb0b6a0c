# R89: a drain runs a finished task again (open)

Found by a tester of the operator's tools, at e9aff426.

## How it showed

A drain runs a finished task again, if its owner is still fetching the outputs or its outcome is withheld.

## Cause

Files and lines are those of e9aff426.

- [procedures 10](../finds/procedures.md#10-a-plain-drain-runs-a-finished-task-again-in-two-ways) has the cases and their causes.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The 2 cases of R89 in `tests/bugs/open.txt`, from `test_procedures.py`. `pytest --runxfail tests/bugs -k "still_fetching_its_results or waits_for_a_slow_lender"` runs those and their controls.
