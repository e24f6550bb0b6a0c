# unreadable-3 and record-10: a task that raises for a silent driver forgets which

Found by a tester of provisional errors, and by the tester who checked the record.

## How it showed

An error that arrived just after its lender's return was shown for 10 s. A task that read a silent driver's handle failed for good after 5 minutes, and not after an hour.

## Cause

The outcome said only that the error might pass.

## Fix

The outcome and the failure name the absent driver. The task runs again within a second if that is back, and waits for an hour if not. A first version missed a task that had been told of the loss before the verdict, and its test went on failing.

## Test

`arrives_after_its_lenders_return` in `tests/membership/test_provisional_errors.py`, and `reads_a_handle_waits_6_minutes` in `tests/ray_core/test_calls_of_silent_drivers.py`.
