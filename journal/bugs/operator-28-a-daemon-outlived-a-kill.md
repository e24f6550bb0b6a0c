# operator-28: a kill left a daemon whose node had been restarted

A tester of the operator's commands found this. The head told only the nodes that had reported on some job, and the new node had not.

Every member now reports as it connects, so every node is told, and looks for the job's processes on its machine. That look on each node is the cost.

See `test_killing_a_job_ends_a_daemon_that_it_started_before_its_node_was_restarted`.
