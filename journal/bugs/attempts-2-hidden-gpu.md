# attempts-2: a task sees no GPU after an idle spell

**Found by** a tester of attempts and workers.

**How it showed.** The driver hid the GPUs from itself. After 30 s with no worker, a task with `num_gpus=1` saw none.

**Cause.** That of [attempts-1](attempts-1-late-fork-server.md).

**Fix.** The same.

**Test.** `test_a_task_sees_its_gpu_after_a_local_cluster_has_been_idle`.
