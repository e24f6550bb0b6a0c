# encore-3: An actor did not lend beside a task that waited for its work

A tester of the fixes to actors, licences and caps found it. Its kind is "hang" (model-labelled).

**How it showed.** An actor had one of two licences, and a task that waited for the actor's work had the other. A call whose argument needed a licence never ran.

**The cause.** Since f7821d26, `lend_for_input` assumed that running tasks would give theirs back.

**The fix.** 4a973240 undid that, so [turns-2](turns-2-loan-holds-up-other-callers.md) is open again.

**The test.** See `test_an_actor_lends_beside_a_task_that_waits_for_its_work`.
