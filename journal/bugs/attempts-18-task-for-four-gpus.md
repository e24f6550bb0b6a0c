# attempts-18: a task for four GPUs waits behind later tasks for one (open)

**Found by** a tester of attempts.

**How it showed.** It started only after all 300 of them.

**Cause**, as the tester gave it. `has_room` in `policy/runner_state.rs` allows no backlog for named resources. Only the node can set GPUs aside for the task, and the task is never sent there.

**Test.** `tests/scheduling/test_gpus_and_licences.py` has `test_a_task_for_four_gpus_is_not_starved_by_later_tasks_for_one`. That file's `OPEN_CASES` lists what still fails.
