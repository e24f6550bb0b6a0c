# attempts-11: a retry meets the lock of a subprocess that is still exiting

**Found by** a tester of attempts and workers.

**How it showed.** After a time limit, the retry failed to take a `flock` that the killed attempt's large subprocess still held.

**Cause.** The fork server signalled the group, and waited for the worker alone.

**Fix.** A worker's exit is reported only when its attempt's processes have exited, as [system-1](system-1-subprocess-leaves-its-group.md) describes. The wait ends after 5 s for a process that is stuck in the kernel, and after 20 s for one that is still freeing memory.

**Test.** `test_a_retry_does_not_meet_the_lock_of_its_last_attempts_subprocess`.
