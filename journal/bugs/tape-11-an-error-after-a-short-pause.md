# tape-11: a pause discards the error of a task that has used an actor

**Found by** a tester of promises under faults.

**How it showed.** A task with `max_retries=0` took an item from a `Queue`, was paused for 2.5 s, and raised. It ran again and took the next item, so the bad item and its error were both gone.

**Cause.** An error counted only from an attempt that no confined attempt had overlapped.

**Fix.** The error of an attempt with state counts even so, as does an item's error in its part.

**Test.** The tests in `test_errors_after_a_pause.py`.

**Cost.** Such an error also counts if the confined attempt has caused it, as by creating a file first.
