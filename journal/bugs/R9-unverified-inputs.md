# R9: `verify=False` on one task lost the finished results downstream

Found by a tester, in the review of e9aff426.

## How it showed

A deterministic task read the result of one that had `verify=False`. After one node was killed, reading its result raised
`NondeterministicTaskError`, which blamed the deterministic task.

## Cause

The input was rebuilt with another value, as its option allows. The result's rebuild then differed, and was refused.

## Fix

A verified task is [doubted](../doubted-results.md) if one of its handles is, or leads to, an unverified result that could be rebuilt.
Its result has a copy at its owner, and is kept after its last hold while other recipes need it.

## Tests

`…rebuild_of_an_unverified_input` in `tests/bugs/test_lineage.py`, `…its_input_is_unverified` in `test_holding.py`, `…input_with_verify_off` in
`test_attempts.py`, and `…whose_handle_is_inside_its_input` in `test_more_lineage.py`. The simulator has two cases in `cases/doubted.rs`, and the rule `DoubtedResultsAreKept`.

## Cost

Each direct reader's result is [copied to its owner](../doubted-results.md#cost). Giving the readers `verify=False` too avoids that.

## Review

Random programs in which some tasks had `verify=False` read right through kills, cuts and drains. Their unverified tasks did not really differ.
[The design's page](../doubted-results.md#review) has the rest.
