# R194: a stalled task keeps its node's core busy

Found by [the check at 5caa5537](../checks.md), in the simulator's seed 9614066. It is at db4d1e7c too.

## How it showed

While a driver's node was cut off, its core took two million steps with no event from outside. No value was wrong or lost.

## Cause

A worker's task had two inputs that other processes on its node owned. One showed a provisional `OwnerLostError`. A print in `failing::fail` showed the task stalling on it every 20 µs.
The rest was read in the code. `starting::on_located` stirs the task for the input that is ready, and the other's answer then stalls it. The stir is still queued, so the task looks again at once.

## Outcome

Fixed. A run notes that an answer has woken it. If it has stalled by the time that its turn comes, that turn is skipped, and the
stall's own timer brings the next look. Taking the task out of the queue as it stalls would search the queue each time, which is
quadratic when a million tasks stall together.

## Tests

`cargo test -p tenure-sim rests_between_its_looks`. It failed with "the cluster spins" just before the fix.
