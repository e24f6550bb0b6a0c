# attempts-21: a parent times out while a higher priority has its child's licence (open)

**Found by** a tester of attempts.

**How it showed.** The child's wait counted toward the parent's time limit. A CPU was free, so the test asks for more than the documents promised.

**Cause**, as the tester gave it. `excuse_blocked_tasks` in `runner/preemption.rs` stops no clock while any CPU is free.

**Test.** `tests/scheduling/test_gpus_and_licences.py` has `test_a_parent_does_not_time_out_while_a_higher_priority_has_its_childs_licence`. That file's `OPEN_CASES` lists what still fails.
