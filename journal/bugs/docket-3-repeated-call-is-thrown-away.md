# docket-3: A task that repeated its call until it was answered ran again

A tester of the core found it.

**How it showed.** A task took trades from a queue and priced each, trying again through a slow restart. Its right list was discarded, and its second run returned an empty one. It was a regression.

**The cause.** Reading a call that a fault had failed counted as a passing failure, for which a task runs again.

**The fix.** Such a task is never run again. Its value counts if a later call of its to that actor has ended, as a method's does. Otherwise it fails for good with the call's error.
If the actor's process is known to have ended, only the task or actor that made the call is held to that. If the caller only gave up, every worker that reads the failure is, and so are those that read their failures.

**The cost.** A task that turns to a replica, or makes a fallback, now fails where it ran again. So does its whole chunk, if it is an item of a batch.

**The test.** See `tests/ray_core/test_readers_of_unavailable_actors.py`.
