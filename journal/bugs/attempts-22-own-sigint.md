# attempts-22: a task cannot interrupt itself, or a process that it has forked

**Found by** a tester of attempts and workers.

**How it showed.** `_thread.interrupt_main` did nothing, so the task returned another value. A forked helper ignored SIGINT.

**Cause.** Workers kept the fork server's empty handler of SIGINT.

**Fix.** A running task gets `KeyboardInterrupt` for a SIGINT from its own process, and a forked process gets Python's default handler. One from outside is still ignored, since it is meant for the node.

**Test.** `test_a_tasks_own_watchdog_interrupts_it` and `test_a_task_can_stop_its_forked_helper_with_sigint`.
