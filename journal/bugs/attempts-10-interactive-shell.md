# attempts-10: a task that runs an interactive shell never ends

**Found by** a tester of attempts and workers.

**How it showed.** `bash -ic` hung in a local cluster that had a terminal.

**Cause.** Workers were background groups of the driver's terminal, so the shell stopped its group to wait for the foreground.

**Fix.** The fork server gives up its controlling terminal, and keeps its session. A task can no longer open `/dev/tty`, as on any other node.

**Test.** `test_a_task_that_runs_an_interactive_shell_ends_when_its_driver_has_a_terminal`.
