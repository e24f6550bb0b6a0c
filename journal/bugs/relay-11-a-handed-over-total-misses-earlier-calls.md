# relay-11: a handed-over total misses the earlier calls of its dead worker

## How it showed

A tester of hand-over found it. A task gave an actor three `put` handles to keep, made calls that read them, and handed over a last call for the total. Its worker was killed while the calls were queued. The total was 100 in place of 106, with no error. The driver only printed warnings about errors that nobody had read. On 1acf5991 the total raised `OwnerLostError`.

## Cause

Since e0181755, `lent_calls::spare` keeps the handed-over call, the earlier calls and their arguments. A handle that reached the actor in a call which has finished is not among those, so it reads as lost. The earlier calls fail with `OwnerLostError`, and the handed-over call runs all the same.

## Fix

A call outlives its worker only while nothing else is missed. As soon as anybody asks for a result that was not spared, every result of that table is lost, before the reader has its error. So the total raises `OwnerLostError`, as on 1acf5991.

## Tests

`a_handed_over_total_counts_the_earlier_calls`.

## Cost

The fix of [twins-51](twins-51-a-handed-over-call-dies-with-its-worker.md) covers fewer programs.
