# annals-4: Names with no head

A tester of the core under faults found it. Its kind is "error in a sound program" (model-labelled).

**How it showed.** There is no head, and any other job ends, even in good order. Creating an actor with a name in any namespace then raises `ActorUnavailableError` after a minute.

**The cause, from reading.** `Names::open` in `node/names.rs` awaits every driver that has had no verdict. The actors' page says that names need no head. 0.2.0 raises too.

**A proposed fix.** Treat a driver that is plainly gone as ended, and ask the nodes about its actors, as after a verdict.

**The test.** `pytest --runxfail -m "" tests -k claimed_with_no_head_after_another_job_has_ended`.
