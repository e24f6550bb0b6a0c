# clients-21: a task waits for a per-worker object that is quick to build

**Found by** a tester of batches, packages and replays.

**How it showed.** It waited 8 s while three CPUs were idle, though the object took no time to build.

**Cause**, as the tester gave it. `Object::build` in `policy/affinities.rs` estimates the build as the difference between the first task's time and a later one's. So a slow first task looks like a slow build.

**Fix.** The worker times its builds, and each outcome carries that time to the submitter. It costs one more number in that message.

**Test.** `tests/batches/test_globals_of_per_worker_objects.py` has `test_a_task_with_a_quickly_built_object_does_not_wait_beside_idle_cpus`.
