# known-32: A job behind a cut still called an actor whose name had passed on

It was a known limit, which the simulation of actors excused. On real processes the old actor answered 36 calls that were made after the new one had answered.

**Cause.** Other jobs take a silent job's names a lease after it fell silent. Its actors' leases come from its own driver, which may be on their side of the cut.

**Fix.** A node gives an actor with a shared name no call once it has had no answer from a head for a lease. A head whose machine shows it to be down gives no verdicts, so that does not count.
After a driver's verdict, a claim asks every node and waits out the silent ones, as it does after a job's end.
A driver that returns claims its names again, and its actors may restart meanwhile. So each start of such an actor waits for the driver to confirm the name.

Having other jobs wait without limit was rejected. They cannot know which names a silent driver had, so one dead machine would block every shared name.

**Cost.** If the head's whole machine is lost, such actors pause after 25 s until a head answers. They keep their state. A call that the actor had been given before the pause still runs to its end.

**With standby heads.** If the leader was cut off together with the actor, it was replaced, and then answered the node as a standby. The node took that for a head that was down, and the old actor answered 38 late calls. Heads now count as down only if every one's machine answers, or all refuse after the leader has closed in good order. See `Search::may_have_missed_leader`. So with standbys and no leader, such actors pause if any head is lost.
A cut that refuses connections was also suspected, and did not reproduce.

**What cannot be fixed.** The head dies, a firewall that rejects then cuts off a job with its actor, and a new head starts beyond it. That side sees just what it would if all other processes had died, when names are promised to work.

**Tests.** `test_an_actor_that_is_cut_off_with_a_replaced_head_gives_up_its_name`, `test_so_does_one_behind_a_firewall_that_rejects`, `test_a_job_that_runs_on_behind_a_cut_gets_no_answer_once_its_name_has_passed_on`, and `History::check_name` in the simulation.
