# tape-5: a driver's `Queue.put` raises while the queue's node is silent

A tester of the clients and connectors found it at 1acf5991. Its kind is: false error.

## How it showed

There is no head, the queue's node is paused for 16 s, and the driver calls `put` 3 s into that pause.

`put` raises `ActorUnavailableError` after about 8 s, and the item is never added. The error truly says that the call has not run, and advises `max_task_retries`.

It breaks X15 and actors.md: "While a queue's node is silent, its `get` and `put` wait".

## Cause

A driver withdraws a call that it has been unable to send for 8 s. `_unless_pending` in `util/queue.py` goes on only after "still pending", and nothing makes a withdrawn call again. `get` and `size` take the same path.

## Fix

It is open. Giving the queue's actor `max_task_retries=-1` mended it, and was undone. A task that waited in `get` then gave its own readers no provisional error, which `both_of_two_equal_calls_are_answered` showed. With `max_restarts` the retries also hid the loss of the items (ripple-6).
A driver could instead make a withdrawn call again, since that call has not run. That has not been tried.

## Test

`test_a_queues_put_waits_for_a_silent_node` in `tests/connectors/test_reading_through_a_silence.py`. The control, which passes, has a pause of 5 s.

## Cost

None is known.
