# system-3: a lost launch's subprocess writes into the next launch's file

**Found by** a tester of processes and commands.

**How it showed.** The agent was killed. The script died, and its subprocess ran on.

**Cause.** A parent-death signal reaches one process.

**Fix.** Each of a script's groups has a lifeline that the agent holds. See [system-2](system-2-replaced-launch-writes.md).

**Test.** `test_a_lost_launchs_solver_does_not_write_to_the_next_launchs_file`.
