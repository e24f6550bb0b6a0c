# actors-3: A late import showed other threads old values

Found by a tester of actors. While one thread imported a module, others saw `config.RATE` as 0.01 for 0.05.

**Cause.** A repeated import sets the assigned variables back for the whole process. A new module was also visible before it had its assigned values.

**Fix.** Nothing is set back while another thread is in the job's code, unless that thread waits with no time limit. The import then sees the last values, and the usual comparison refuses it if its outcome differs from the caller's.
A new module gets its values before its lock is released.

The review proposed refusing every such import, which would fail the many that never read the variable.
A thread that wakes or starts during an import can still see the old values.

**Cost.** A module that reads such a variable as it is imported now raises `StateError` if it is imported beside a running thread.

**Tests.** `test_an_assigned_value_stays_while_another_thread_imports_a_module`, `test_calls_that_import_a_module_at_once_all_see_its_assigned_value`.
