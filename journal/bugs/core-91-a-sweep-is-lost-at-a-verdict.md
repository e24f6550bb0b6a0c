# core-91: a descendant runs beside its ancestor's retry after the driver's verdict

**Found by** the simulator, in seed 84001864.

**How it showed.** A node crashed while the driver was paused. The driver came back from its own verdict, and a pending grandchild of the old attempt ran beside the retry.

**Cause.** The driver woke to the node's verdict first, and named the lost attempt in a sweep. Nobody heard that sweep, since the driver was dead by then, and its next sweep named no attempt.

**Fix.** A node that rejoins names again the attempts of every sweep that was not answered.

**Test.** The simulator's `a_driver_that_rejoins_has_the_descendants_of_a_lost_attempt_given_up`. It was not tried on real processes.

**Cost.** None.
