# relay-15: a call that a generator has handed over is cancelled with its worker

## How it showed

A tester of hand-over found it. A generator with `hand_over=True` yielded an actor's call that was still waiting for its input. Its worker was killed, and the call raised `TaskCancelledError`, although the guide says that it outlives the worker. The same call survives if it is returned, or has been sent. On 1acf5991 both the returned and the yielded call raised `OwnerLostError`.

## Cause

From reading, the unsent call and its input are given up with the generator's attempt. The twin has no recipe, so it takes that failure.

## Fix

The table is not kept for a worker that dies while it runs a generator, since the calls that the generator had yet to make or to send may be what the answer depends on. The call raises `OwnerLostError`, as on 1acf5991, and the guide says so. That it does not survive is now part of [twins-51](twins-51-a-handed-over-call-dies-with-its-worker.md), and the test is expected to fail under that name.

## Tests

`call_that_lacks_its_input_outlives_its_worker`.

## Cost

A yielded call that had already been sent raises too.
