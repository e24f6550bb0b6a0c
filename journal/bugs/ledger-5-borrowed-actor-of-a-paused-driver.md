# ledger-5: A paused driver loses for good an actor that its task created (open)

A tester of the core found it. Its kind is "other promise" (model-labelled).

**How it showed.** One ordinary fault: the driver is paused for over 23 s, and has the only handle on an actor that a task created.
The actor does not restart, though it has `max_restarts=-1`. Calls raise `ActorDiedError`, which says that "all its handles had been dropped". After a pause of 21 s it restarts, and so does one that the driver created after a pause of 40 s.

**The promise.** A driver that returns within an hour has what it had borrowed and what its workers own.

**The cause.** `strike` in `owner/results/holders.rs` turns the driver's hold into a retention. `on_released` in `owner/actors/lives.rs` looks only at holds, and ends the life.
That comes from reading the code, and no patch has confirmed it.

**A way round it.** Create actors in the driver.

**A proposed fix.** Let a life that a silent driver retains sleep, and start it again when it is held again.

**The test.** See `test_a_driver_that_returns_finds_its_actor_restarted` in `tests/ray_core/test_actors_among_tasks.py`.
