# design-1: A call returned the output of a subprocess that a shutdown had ended

Predicted by a review of the core, and then shown on real processes. A count was 1 for 2.

**Cause.** Only tasks reported their subprocesses.

**Fix.** An actor reports them before each answer and item, and at the end of its constructor. In a shutdown its node then refuses that and kills the actor, whose state may have the same output in it. Its calls are interrupted, and it restarts elsewhere if it may.

**Cost.** Two system calls for each answer or item. An actor with a subprocess ends at its first answer after a shutdown's signal.

**Tests.** `test_a_calls_answer_that_a_shutdown_has_cut_short_does_not_count`.
