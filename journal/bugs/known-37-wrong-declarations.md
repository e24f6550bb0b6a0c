# known-37: A wrong declaration was believed (open in part)

Found by an earlier review.

**How it showed.** The driver changed a list that it had declared `constant`, and tasks kept the old value. A task's change to a per-worker object reached later tasks.

**Cause.** Nothing read either again.

**Fix.** `constant` now spares only read-only NumPy arrays, so a large table of other objects is checked at each call again. A per-worker object is compared before each use.
No fix exists for a wrong `local`. A setting and a cache can have the same contents and the same history in both processes, so only the program can tell them apart.
The native parts of a per-worker object are not compared, and nothing was tried for them.

**Test.** `a_change_to_a_constant_is_seen_or_refused` and `a_per_worker_object_is_as_it_was_built`.
