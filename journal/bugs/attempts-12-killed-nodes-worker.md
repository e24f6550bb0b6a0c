# attempts-12: a retry meets the lock of a killed node's worker

**Found by** a tester of attempts and workers.

**How it showed.** A node was killed, and the retry failed to take the lock of its worker of 2 GB.

**Cause.** The head calls a node gone when its port refuses, and submitters take that to mean that its workers have stopped. The fork server had only begun to kill them.

**Fix.** Each fork server keeps a copy of the node's listening socket until its workers and their subprocesses have exited. So the verdict comes that much later. If a fork server cannot run, the verdict is one of silence, and tasks wait for the lease. If the fork server is killed together with the node, the kernel kills the workers, and nothing waits for their exits.

**Test.** `test_a_retry_does_not_meet_the_lock_of_a_killed_nodes_large_worker`.
