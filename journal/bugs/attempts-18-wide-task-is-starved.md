# attempts-18: a task for four GPUs starts after all the later tasks for one

**Found by** a tester of attempts and workers.

**How it showed.** All 300 later tasks went first.

**Cause.** A submitter sent a task only when its named resources were free. Smaller tasks took each GPU as it came free, and only the runner can save up.

**Fix.** One task that needs more than the submitter's lanes on a node do is sent there regardless. The runner then reserves for it as it does for CPUs, which leaves GPUs idle meanwhile.

**Test.** `test_a_task_for_four_gpus_is_not_starved_by_later_tasks_for_one`.
