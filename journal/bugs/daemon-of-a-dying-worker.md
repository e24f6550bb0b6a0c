# A finished task's daemon is killed with a worker that is slow to die

**Found by** a developer, who saw a test of daemons fail once under load. That this is the cause of that failure is inferred.

**How it showed.** The daemon had gone after `tenure.shutdown()`.

**Cause.** A node that is stopping looks for remains just after it has killed its workers. One that had yet to exit was among them, and so were all its children.

**Fix.** Parentage adds only processes that do not carry one of those workers' tags. No cost is expected.

**Test.** `test_a_finished_tasks_daemon_outlives_a_worker_that_is_slow_to_die`, which failed in one of two runs without the fix.
