# clients-21: a task waits for a per-worker object that is quick to build (open)

**Found by** a tester of batches, packages and replays.

**How it showed.** It waited 8 s while three CPUs were idle, though the object took no time to build.

**Cause**, as the tester gave it. `Object::build` in `policy/affinities.rs` estimates the build as the difference between the first task's time and a later one's. So a slow first task looks like a slow build.

**Test.** `tests/batches/test_globals_of_per_worker_objects.py` has `test_a_task_with_a_quickly_built_object_does_not_wait_beside_idle_cpus`. That file's `OPEN_CASES` lists what still fails.
