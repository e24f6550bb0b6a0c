# R195: a call of an `Executor(1)` raises `KeyError` if the collector runs at the wrong moment

Found by a run of the tests on a busy machine, in which `a_global_that_the_script_has_assigned_again` failed once.

## Cause

`Copy.pieces` made a `dict` of a weak dictionary, which lists the keys and then looks each up. A piece that was collected in between was missing.

## Fix

It takes the items. No other weak dictionary is copied in that way. Nobody has attacked this.

## Tests

`tests/bugs/test_collected_pieces.py`, which forces that moment in one process.
