# ledger-5: A paused driver loses for good an actor that its task created

A tester of the core found it. Its kind is "other promise" (model-labelled).

**How it showed.** One ordinary fault: the driver is paused for over 23 s, and has the only handle on an actor that a task created.
The actor does not restart, though it has `max_restarts=-1`. Calls raise `ActorDiedError`, which says that "all its handles had been dropped". After a pause of 21 s it restarts, and so does one that the driver created after a pause of 40 s.

**The promise.** A driver that returns within an hour has what it had borrowed and what its workers own.

**The cause.** `strike` in `owner/results/holders.rs` turns the driver's hold into a retention. `on_released` in `owner/actors/lives.rs` looks only at holds, and ends the life.

**The fix.** A life is not retired while its job is suspended. Once the driver is back, it has 10 s to hold the actor again. An actor of another job's still ends when its last holder is declared dead, since it must be gone within 30 s.

**The test.** See `test_a_driver_that_returns_finds_its_actor_restarted` in `tests/ray_core/test_actors_among_tasks.py`.
