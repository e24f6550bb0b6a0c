# known-73: A lost call replaced the program's own exit status

A review of [R52](R52-calls-at-exit.md) recorded it. Its kind is other promise (model-labelled).

**How it showed.** A program called `sys.exit(3)` while an Executor's call was running. That call's worker crashed, and the status was 1.

**Cause.** The handler that sets the status was registered with `__cxa_atexit`, which does not tell it the present one.

**Fix.** A native handler is given the status, and changes only 0. No cost is expected. The other small errors of known-73 are still open.

**Test.** `test_a_lost_call_leaves_the_status_that_the_program_asked_for`.
