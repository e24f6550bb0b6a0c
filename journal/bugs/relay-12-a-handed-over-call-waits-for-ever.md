# relay-12: a handed-over call waits for ever for work that was given up

## How it showed

A tester of hand-over found it. A task started a producer, and handed over a call of an async actor that waits for the producer's part. Its worker was killed. After 40 s the call had no answer and no error. The same happened when the part came from a later call of that task. On 1acf5991 the read raised `OwnerLostError`.

## Cause

Since e0181755, `lent_calls::spare` keeps the handed-over call, and gives up the worker's other tasks and later calls. The call is waiting for those, and nothing ends it.

## Fix

No task is given up for a call any more. If the worker has an unfinished task that the call neither needs nor feeds, the whole table goes with the worker, and the call raises `OwnerLostError`.

## Tests

`waits_for_the_workers_other_work_ends`.

## Cost

The fix of [twins-51](twins-51-a-handed-over-call-dies-with-its-worker.md) covers fewer programs.
