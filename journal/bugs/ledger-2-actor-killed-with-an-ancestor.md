# ledger-2: A shared actor is killed for good with an ancestor task

A tester of the core found it. Its kind is "lost data" (model-labelled).

**How it showed.** Plain use: the task that happened to create a `get_if_exists` actor is cancelled. Or one ordinary fault: the node or the worker of that task's running parent dies.
The actor is killed with its state, though the driver holds a handle and has written to it, and though its own node and its creator's process live. It does not restart with `max_restarts=-1`, and every later call raises `ActorDiedError`. The error's text shows that this is by design, but the table of an actor's ends in docs/actors.md does not have it.

**The promise.** An actor lives while any process has a handle, and dies with the process that created it. It restarts.

**The cause.** `on_submit` in `node/requests.rs` enters an actor's life as a child of the running attempt. `cancel_child` and `stop_next_child` in `node/descendants.rs` then end it like any unfinished descendant.

**The fix.** An actor stops being its creator's child once the driver, or a task that descends from another of the driver's tasks, has found or called it. It then ends only in the ways that the manual lists.
Taking every actor from its creator was rejected: a cancelled task's own actors would run on, and keep their names from its next attempt. A first fix counted any look-up by name, which caused [tally-3](tally-3-named-actor-of-a-lost-attempt.md).

**The test.** See `test_a_shared_actor_outlives_the_task_that_created_it` and `test_a_shared_actor_outlives_a_node_that_has_neither_it_nor_its_creator` in `tests/ray_core/test_actors_among_tasks.py`.
