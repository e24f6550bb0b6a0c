# H35: a worker's request could stop its node

## How it showed

Not in a job. A worker's requests had been fuzzed only as far as their decoder, and the core trusted them. But a task runs in
its worker's process, where it can write to the socket, corrupt memory or load a forged name. The first run of the new fuzzing
took 90 GB without ending, and had to be stopped.

## Cause

The core asserted what a correct client does: that a template and a site come before their use, that a result's number is
new, that only held handles are released, that a task ends once with the right number of outputs in room that it was given.
Nothing bounded a template's number of results, either.

## Fix

Each request of a worker is checked before it is served (`node/vetting.rs`). A worker that fails a check is killed, its driver is
told why, and its task counts as crashed. What the worker owned survives. A driver's requests are not checked, since its
node is part of its own process.

The fuzzing then found one more panic: a second template under the id of a first, with another number of results. A template
is now sent again if what nodes rely on in it has changed (`Defined` in `vocabulary/task.rs`).
A longer run found another, at seed 1001: a read under the id of an earlier one was given that one's late download. Reads now
have serial numbers. At seed 1411, a peer's false word that a task had no borrowed handle panicked the task's owner
(`owner/nested_reads.rs`), which now checks.

## Tests

`crates/sim/tests/hostile` now mutates and invents workers' requests, so `make fuzz-core` does too. Seeds 0 to 500 and 1000 to 2800 were run,
about 6 million hostile inputs, but only a part of them after the last two fixes. The full 20,000 have not been run.
`has_yet_to_make` in `tests/test_bad_input.py` does it from a real task. None was replaced.

## Cost

Reasoned: a few hash lookups for each request of a worker, and a short hash for each attempt that is sent. No message changed.

## Review

Somebody else read the checks against the client, and ran workers with five threads that submit, put, pickle, load, cancel and await, under signals and cancellation. None was killed.
Seeds 3000 to 3700 and 5000 to 5700 gave 3.7 million hostile inputs, and no panic.
