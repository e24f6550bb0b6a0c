# system-2: a launch that was replaced writes into the finished report

**Found by** a tester of processes and commands.

**How it showed.** A submitted script's machine was paused, and another launch finished the job. The first woke, and wrote.

**Cause.** Nothing but its supervisor ended a script, and that looks for a successor once a second.

**Fix.** A script is fenced as an attempt is in [system-1](system-1-subprocess-leaves-its-group.md). A thread of its agent puts off the timers of its groups, so the kernel kills them after a pause of 7.75 s, before a standby can start. The last launch that a job may have gets no timer.

**Cost.** A pause of between 7.75 s and the lease now uses a restart. A script cannot use `sudo` unless its node is root or has `TENURE_ALLOW_SETUID=1`.

**What is left.** A machine that is cut off from both the storage and the cluster keeps its script until it sees the later claim. Tying the timer to the lease would end every script in an outage of the storage.

**Test.** `test_a_launch_that_was_replaced_does_not_write_to_the_finished_report`.
