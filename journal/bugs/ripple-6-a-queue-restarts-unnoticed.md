# ripple-6: a waiting writer is not told that its queue has lost its items

## How it showed

A tester of the fixes to pools and queues found it. A `Queue` has `max_restarts` among its `actor_options`, and its actor dies while it is full and a `put` waits. That `put` succeeds on the new, empty queue, so nobody learns that the earlier items are gone.

It is a regression of 6341eaeb. At 1acf5991 the `put` raised `ActorUnavailableError`. The items were lost in both versions.

## Cause

The queue's actor now has `max_task_retries=-1`, so that calls outlast a silent node. That also repeats them after a restart.

## Fix

A queue with `max_restarts` has no retries unless its options ask for them, so a call that its restart has cut short raises `ActorUnavailableError`. The cost is that a driver may withdraw a call to such a queue after its node has been silent for 8 seconds, as at 1acf5991. Other queues still wait.

## Test

`a_waiting_writer_learns_that_the_items_are_gone`, in `tests/ray_core/test_queues_and_actor_pools_beside_errors.py`.

The fix of tape-5 was later undone, so no queue has retries unless its options ask for them.
