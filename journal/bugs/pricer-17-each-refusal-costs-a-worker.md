# pricer-17: each refusal costs a worker

## How it showed

A tester of pricing code found it. Each task that raises the same `StateError` costs a worker and its imports, and sound tasks wait behind those.

## Cause

A refusal spoils its worker, and nothing remembers the verdict for the calls that wait.

## Fix

None has been built yet.

## Tests

`raise_the_same_state_error_share_workers`.
