# churn-1: after a loss, chains are sent and recalled again and again

## Who found it

The run of the main job on 1,000 real cores with 2 ms steps, at fce613fe. No release had it.

## How it showed

Soon after six machines were killed, the rate fell to about 50,000 calls a second and stayed there. The cores were 74% idle, and the driver sent 73 MB/s on average. The answer was right.

## Cause

A stretch was placed by the time of its last step's function, and timed under its first step's. Single steps that ran again therefore left whole chains looking 25 times too short.
They were packed on few nodes, recalled, and packed again.

## Fix

A lane is timed under both functions, and one that comes back is not packed. [The journal](../stretches-stay-whole.md#chains-that-were-sent-again-and-again) has the figures.

## Test

`chains_are_not_sent_again_and_again_after_a_loss` in `crates/sim/tests/fleet/one_job.rs`, and the test in `crates/core/src/policy/scheduler/packing.rs`.

## Cost

In the model, a job whose owner is too slow for its caller took between 3% less and 8% more.
