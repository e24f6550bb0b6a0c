# ledger-10: `kill(no_restart=False)` does nothing during a constructor

A tester of the core found it. Its kind is "other promise" (model-labelled).

**How it showed.** Plain use: an actor that has a restart left hangs in its constructor, and the program kills it so that it starts again.
The kill is dropped with no error. The process runs on, and calls to the actor go on waiting.

**The promise.** docs/api.md: `kill` "kills the actor's process".

**The cause.** `kill` in `owner/actors/lives.rs` acts on `AllowingRestart` only in `Stage::Up`.

**The fix.** Such a kill stops any attempt that has been placed, and that attempt is then never announced. It has served no call, so it uses no restart.

**The test.** See `test_a_kill_that_allows_a_restart_ends_a_hung_actor` in `tests/ray_core/test_actors_among_tasks.py`.
