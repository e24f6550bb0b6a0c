# attempts-23: prints are missing from the file that descriptor 1 points at

**Found by** a tester of attempts and workers.

**How it showed.** A task redirected the descriptor with `dup2`, and only its subprocess's lines reached the file.

**Cause.** A worker's `sys.stdout` sent to the node, whatever the descriptor was.

**Fix.** It writes to the descriptor while that is not the worker's own pipe. Each write costs one `fstat` more.

**Test.** `test_a_task_that_redirects_descriptor_1_has_its_prints_in_the_file`.
