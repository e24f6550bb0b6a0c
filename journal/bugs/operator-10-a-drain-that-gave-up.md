# operator-10: `tenure drain` succeeded though its node had given up

## How it showed

A tester of the operator's commands found this. The node stopped at its `--drain-timeout` with results that it owned, and the command exited with 0.

## Cause

Any orderly goodbye counted as a finished drain.

## Fix

A node that has not drained says `Quit` in place of `Leave`.

## Tests

See `test_a_drain_fails_if_its_node_stops_before_it_has_drained`.
