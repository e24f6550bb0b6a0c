# tally-17: A blocked task does not lend its licence through an actor

A tester of the core found it. Its kind is "crash or hang" (model-labelled). The release has it too.

**How it showed.** Plain use: a task has the only licence, and waits for an actor's call. The method waits for a task that needs the licence. Or the call is behind an earlier one whose argument is such a task.
Nothing had moved after 40 s. The licence is lent if that task is the awaited call's own argument.

**The promise.** docs/guide.md: a blocked task lends its resources to the tasks that it waits for.

**The cause.** `awaited_reads` in `runner/running.rs` takes only the priority and depth of an actor's calls, and a call's rank is fixed when it is sent. A wait for a call also does not hurry the inputs of the calls before it.

**The fix.** A caller looks at a line of calls that has stood still for a second (`owner/actors/hurrying.rs`). If one of them is an heir, it says so to the actor's node, and hurries the inputs of the calls before it.

**The cost.** Such a wait ends after up to about 3 s. Only a line's first and last 256 calls are looked at.

**The test.** See `test_a_task_lends_its_licence_through_an_actor` in `tests/ray_core/test_calls_that_lack_an_input.py`.
