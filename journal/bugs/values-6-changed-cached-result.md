# values-6: a change to a cached result was missed after three calls

## How it showed

A tester of values and state found it. The task computed the old value, and did not raise.

## Cause

`Results.has_changed` was true only once, and the quick check used that up.

## Fix

It stays true until the results equal those that were sent.

## Tests

`cached_result_is_seen_after_several_calls` and `a_call_has_the_number_of_its_time`.

## Cost

None was measured, and none is expected.
