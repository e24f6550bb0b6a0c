# ledger-8: Handles in the garbage of an async or threaded actor stay held

A tester of the core found it. Its kind is "other promise" (model-labelled).

**How it showed.** Plain use: a call leaves a handle in a cycle of garbage. Either the call lasts over 5 s, or it is the first after a quiet spell. No call follows.
The handle is still held 35 s later, so its result or actor stays. An actor that runs one call at a time lets it go.

**The promise.** Memory and actors are reclaimed within 30 s of the last live reference.

**The cause.** `ActorServer::next` in `crates/python/src/actors/serving.rs` plans one collection when a call arrives, and none when it ends. It also counts those 5 s from before its wait for the call, so after a quiet spell it collects before the call has run.

**The fix.** An actor plans another collection whenever one finds a call running, and counts the 5 s from a call's arrival.

**The test.** See `test_a_handle_in_the_garbage_of_a_quiet_actor_is_let_go` in `tests/ray_core/test_actors_among_tasks.py`.
