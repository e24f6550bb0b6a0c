# actors-17: Calls behind an unfinished argument did not hear of their actor's death

Found by a tester of actors. They had not failed after 15 s.

**Cause.** Only a call that had been sent learned of the death.

**Fix.** A line that has calls but has sent none asks the actor's owner twice a second.

**Tests.** `test_calls_behind_an_unfinished_argument_fail_soon_after_the_actors_death`.
