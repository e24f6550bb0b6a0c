# ledger-3: A retired actor's tasks never run, and its held results are lost

A tester of the core found it. Its kind is "lost data" (model-labelled).

**How it showed.** Plain use: an actor's method submits tasks or returns a `put`, and the last handle on the actor is then dropped.
None of ten submitted tasks finishes, and no call raises. A `put` that the driver holds raises `OwnerLostError`. Both survive the retirement of a task's worker. `SubmitterDied` and `OwnerDied` can be read to allow this, but it is the runtime that ends the process, with no fault.

**The promise.** A task runs even if its handle is dropped. A worker's results stay readable if its own node kills or retires it.

**The cause.** `kill` in `node/failures.rs` dispossesses an actor whatever the cause, and `leaves_its_table` in `runner/lives.rs` is false for one. `on_released` in `owner/actors/lives.rs` retires it without asking what it owns.

**The fix.** When an actor ends because no handle is left, its node inherits its table, as it does a retired worker's. Any other end of an actor is still an owner's death.

**The test.** See `test_tasks_run_though_their_submitter_is_retired` and `test_a_held_put_is_readable_though_its_owner_is_retired` in `tests/ray_core/test_actors_among_tasks.py`.
