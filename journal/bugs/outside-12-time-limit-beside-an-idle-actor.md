# outside-12: an idle actor of a higher priority suspends a time limit (open)

**Found by** a tester of what we assume of other tools.

**How it showed.** A stuck task with `timeout=8` was still running after 40 s. An idle actor of a higher priority had reserved its CPU, and used none of it.

**Cause**, as the tester gave it. `choose_starved` in `runner/preemption.rs` counts reserved CPUs and not used ones, so `review_starvation` keeps moving the deadline.

**Test.** `tests/scheduling/test_priorities_and_actors.py` has `test_a_stuck_task_times_out_beside_an_idle_actor_of_a_higher_priority`. That file's `OPEN_CASES` lists what still fails.
