# unreadable-1 and unreadable-2: a shelved attempt's error outlasts its cause

Found by a tester of provisional errors.

## How it showed

A driver could read a lender's handle again, but its own task's result still raised `OwnerLostError` 5 s later.

## Cause

Only the attempt's outcome withdrew the error, and a runner withholds an outcome until every lender has listed it.

## Fix

The runner sends `Unshelved` as soon as the lender no longer seems lost, and nothing withholds that. Deriving the error at each read was proposed, but the owner would then have to watch a lender that only its runner knows. Whether this explains known-1 has not been shown.

## Test

`shelved_attempts_error_is_withdrawn` in `tests/membership/test_provisional_errors.py`.
