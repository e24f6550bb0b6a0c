# seed-66017101: a runner keeps a loan for outputs that await a silent driver

Found by the simulator.

**How it showed.** At rest, a node still held a handle that was inside an output of one of its tasks.

**Cause.** The task's owner was a worker, whose driver had fallen silent. The outputs waited for that driver to confirm that a rival attempt was revoked, and their runner was told nothing until then, which can take an hour.

**Fix.** The owner sends `Settled` as soon as that confirmation is all that the outputs wait for. It costs one more message in that case.

**Test.** The simulator's `a_runner_lets_go_of_outputs_that_wait_only_for_a_silent_driver`.

Seed 66014639, in which a task had waited, passes now. What mended it was not traced.
