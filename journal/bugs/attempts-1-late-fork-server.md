# attempts-1: tasks keep an old value of an environment variable

**Found by** a tester of attempts and workers.

**How it showed.** In a local cluster, tasks gave 07, 07, 07 for 07, 08, 09. It took a job with its own packages, or 30 s with no worker.

**Cause.** A fork server that started late inherited the driver's environment of that moment. Its workers took those values for the node's own, and kept them.

**Fix.** A node captures its variables and its directory as it begins, and starts every fork server from those. It has no cost.

**Test.** `test_a_task_has_the_drivers_variable_in_a_job_with_its_own_packages` and `test_a_task_has_the_drivers_variable_after_a_local_cluster_has_been_idle`.
