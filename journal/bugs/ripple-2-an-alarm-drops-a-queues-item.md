# ripple-2: an alarm during a read drops a queue's item

## How it showed

A tester of the fixes to pools and queues found it. A signal's handler raises an `Exception`, such as an alarm's `TimeoutError`, while `Queue.get` unpickles its item. That sound item is dropped.

It is a regression of c552332a. 1acf5991 put the item back. If the exception comes just after the last item has loaded, `_Items.reject` raises `IndexError`, and the driver warns of it. An alarm at a random moment loses some items in both versions: 39 in 423 alarms at 1acf5991, and 29 in 312 now, with one run each.

## Cause

`Queue._open` takes any `Exception` during the load for the item's own, and rejects the item at once. Only a `StateError` gets three tries.

## Fix

`passing_errors.is_the_readers` looks in the error's traceback for a signal's handler, which it knows because a handler is given its caller's frame. Such an error puts the item back. An error after the last item has loaded rejects nothing. An exception that arrives at another moment of the read, such as just after the confirmation, can still lose the item, as at 1acf5991.

## Test

`an_alarm_during_a_read_loses_no_item`, in `tests/ray_core/test_queues_and_actor_pools_beside_errors.py`.
