# tally-17: A blocked task does not lend its licence through an actor (open)

A tester of the core found it. Its kind is "crash or hang" (model-labelled). The release has it too.

**How it showed.** Plain use: a task has the only licence, and waits for an actor's call. The method waits for a task that needs the licence. Or the call is behind an earlier one whose argument is such a task.
Nothing had moved after 40 s. The licence is lent if that task is the awaited call's own argument.

**The promise.** docs/guide.md: a blocked task lends its resources to the tasks that it waits for.

**The cause.** `awaited_reads` in `runner/running.rs` takes only the priority and depth of an actor's calls, and a call's rank is fixed when it is sent. A wait for a call also does not hurry the inputs of the calls before it.
That comes from reading the code, and no patch has confirmed it.

**A proposed fix.** Pass the right to inherit resources on to the actor, also after the call was sent, and to the earlier calls of its line.

**A way round it.** Have the task `get` what needs the licence before it calls the actor.

**The test.** See `test_a_task_lends_its_licence_through_an_actor` in `tests/ray_core/test_calls_that_lack_an_input.py`.
