# reports-9: an `error_callback` ran in the submitting thread

## How it showed

A tester of pools, queues and serializers found it. A script that submitted an unpicklable argument under a lock deadlocked.

## Cause

The callback was added to a future that had ended already.

## Fix

Every outcome goes through the thread that delivers results.

## Tests

`not_call_back_in_the_submitting_thread`.

## Cost

None is known.
