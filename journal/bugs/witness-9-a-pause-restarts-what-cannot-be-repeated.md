# witness-9: a pause of the driver restarts what cannot be repeated

**Found by** a tester of the core under faults.

**How it showed.** After a pause of 12 s, a generator that yields handles failed for good, and an item that a child had taken from a `Queue` was lost.

**Cause.** Both were shown a provisional error and run again, since only a task that had itself used an actor counted as code with state.

**Fix.** A generator has state once it has yielded a handle or a kept item. Word that a task has used an actor goes up to all its ancestors, which then have state too.

**Test.** `test_a_generator_that_yields_handles_survives_a_pause_of_its_driver`, `test_an_item_that_a_child_has_taken_survives_a_pause_of_the_driver`, and the simulator's `a_pause_does_not_restart` and `nor_a_generator`.

**Cost.** The exception to promise 4 is wider: these readers wait for the verdict. Each nested task that uses an actor sends one more message.
