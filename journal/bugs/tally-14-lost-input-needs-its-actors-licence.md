# tally-14: A call hangs if its lost input needs its actor's resource

A tester of the core found it. Its kind is "crash or hang" (model-labelled). The release has it too.

**How it showed.** One ordinary fault: the node with the only licence restarts. A task with that licence had made a result, and an actor has since taken the licence. The actor restarts, and is called with that result as an argument.
The rebuild waits for the licence, which the idle actor keeps. The call had no answer and no error after 60 s. If the method reads the same handle itself, it lends the licence, and answers in about a second. A GPU should behave alike.

**The promise.** Promise 1, and docs/guarantees.md: restarting a node "costs time, never a right answer".

**The cause.** A call waits for its inputs at its caller, in `advance` in `owner/actors/calls.rs`. Its actor is not blocked in a read, so `runner/lending.rs` lends nothing.

**The fix.** A caller whose next call has waited a second for a lost result of its own asks the actor to lend. If the actor is idle, its named resources count as a blocked task's, and the rebuild becomes an heir. The actor gets no call until it has them back.

**The cost.** Other callers wait for that rebuild, even if another node could have run it later.

**First runs, and other owners' results.** The caller cannot tell whether those need the actor's resource or only wait for a busy node. It asks the actor to lend once the call has stood still for 10 s. So on a busy cluster, a task that feeds an idle actor may be given that actor's GPU. See `test_a_calls_input_has_its_first_run_with_its_actors_licence`.

**The test.** See `test_a_calls_lost_input_is_rebuilt_with_its_actors_licence` in `tests/ray_core/test_calls_that_lack_an_input.py`.
