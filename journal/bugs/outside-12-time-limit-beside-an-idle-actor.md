# outside-12: a stuck task never times out beside an idle actor

**Found by** a tester of outside tools and priorities.

**How it showed.** An idle actor of a higher priority had reserved the task's CPU. A task with `timeout=8` still ran after 40 s.

**Cause.** Starvation went by reserved CPUs, and starved time is left out of a limit.

**Fix.** The task still yields, but its clock stops only while the actor has a call. An actor that computes in a thread between its calls counts as idle.

**Test.** `test_a_stuck_task_times_out_beside_an_idle_actor_of_a_higher_priority`.
