# known-32: A job behind a cut still called an actor whose name had passed on

It was a known limit, which the simulation of actors excused. On real processes the old actor answered 36 calls that were made after the new one had answered.

**Cause.** Other jobs take a silent job's names a lease after it fell silent. Its actors' leases come from its own driver, which may be on their side of the cut.

**Fix.** A node gives an actor with a shared name no call once it has had no answer from a head for a lease. A head whose machine shows it to be down gives no verdicts, so that does not count.
After a driver's verdict, a claim asks every node and waits out the silent ones, as it does after a job's end.
A driver that returns claims its names again, and its actors may restart meanwhile. So each start of such an actor waits for the driver to confirm the name.

Having other jobs wait without limit was rejected. They cannot know which names a silent driver had, so one dead machine would block every shared name.

**Cost.** If the head's whole machine is lost, such actors pause after 25 s until a head answers. They keep their state. A call that the actor had been given before the pause still runs to its end.

**Tests.** `test_a_job_that_runs_on_behind_a_cut_gets_no_answer_once_its_name_has_passed_on`, and `History::check_name` in the simulation.
