# R89: a drain runs a finished task again

Found by a tester of the operator's tools, at e9aff426.

## How it showed

A drain runs a finished task again, if its owner is still fetching the outputs or its outcome is withheld.

## Cause

Files and lines are those of e9aff426.

- [procedures 10](../finds/procedures.md#10-a-plain-drain-runs-a-finished-task-again-in-two-ways) has the cases and their causes.

## Fix

- An owner does not answer the offer of a result that it is still fetching. The offer is made again 2 s after the transfers end, so that drain takes longer.
- A node does not offer the outputs of an outcome that it is withholding.

## Tests

They are in `test_procedures.py`, and were expected failures. `pytest tests/bugs -k "still_fetching_its_results or waits_for_a_slow_lender"` runs those and their controls.
