# actors-12: Two actors of one name both answered

Found by a tester of actors. A job ended while its actor's node was cut off, and the old actor answered 39 calls after the new one had answered.

**Cause.** A job's register of names ends with it, and nothing waited for its actors.

**Fix.** For a lease after a job's end, a claim of a shared name asks every node whether it still runs a named actor of that job's. It also waits while a node that was declared dead for its silence may have a lease.
Waiting out the lease after every job's end would have been simpler, and would have cost each next job 25 s.
A driver that joins later is sent the verdicts of the last ten minutes, and waits in the same way.

**Cost.** In those 25 s a claim sends a message to every node, and waits for any that is silent.

**Tests.** `test_a_name_waits_for_the_old_actor_if_its_job_ends_during_a_cut`, `test_so_it_does_for_a_driver_that_joins_after_that_end`.
