# tally-16: `get_actor` says that a paused driver's actor does not exist

A tester of the core found it. Its kind is "wrong answer" (model-labelled). The release has it too.

**How it showed.** One ordinary fault: the driver that created a named actor with `max_restarts=-1` is paused past its verdict. Another job's task looks that name up.
It gets the plain `ValueError` of a name that nobody has. The task fails for good, or its fallback for a missing service counts. When the driver is back, the same name answers again.

**The promise.** docs/guarantees.md: a task cannot turn an error that may yet pass into a value, and a pause "costs time, never a right answer".

**The cause.** `Names::open` in `node/names.rs` polls only the drivers that have had no verdict, and a look-up that finds nothing signals no passing failure.

**The fix.** If no register has a shared name and some driver is silent, the look-up asks every node whether it ran an actor of that name for such a job. If one did, `get_actor` waits for up to a minute, and then raises `ActorUnavailableError`. Other names still raise `ValueError` at once, and a claim still takes the name.
The cost is a message to every node for each such look-up. It relies on the verdict, which stays in the roster for at least ten minutes.

**The test.** See `test_a_task_finds_a_named_actor_whose_creator_was_paused` in `tests/ray_core/test_calls_that_lack_an_input.py`.
