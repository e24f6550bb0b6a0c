# tally-11: An actor that is dropped in a slow constructor loses its tasks

A tester of the core found it. Its kind is "lost data" (model-labelled). The release has it too.

**How it showed.** Plain use: a constructor submits tasks, and is still running 6 s after the last handle on its actor was dropped.
Those tasks are cancelled, and no call raises. Two of ten had finished. With a quick constructor all ten do.

**The promise.** docs/actors.md: "If an actor ends because no handle is left, the tasks that it has submitted still run".

**The cause.** Only `retire_actor` in `runner/actors/mod.rs` sets `is_retiring`, and only for an actor that is up. `tick` in `owner/actors/lives.rs` stops any other as if it had died.

**The fix.** The owner tells the host that the life is retiring before it stops it, whatever its stage.

**The test.** See `test_tasks_run_though_their_submitter_is_dropped_in_its_constructor` in `tests/ray_core/test_actors_that_are_left_behind.py`.
