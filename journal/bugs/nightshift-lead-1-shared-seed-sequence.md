# nightshift-lead-1: A resumed run spawns the same children twice from a generator's seed sequence

A tester of the operator's tools suspected it, and a developer showed it. Its kind is "wrong answer" (model-labelled).

**How it showed.** Checkpoints spawned from a generator, and the script then spawned from the `SeedSequence` that it had made that from. After a
restart, the script's child had the first checkpoint's draws.

**The cause.** Restoring the generator gave it a copy of its seed sequence, so the script's did not advance.

**The fix.** The generator keeps its own sequence, which is restored in place.

**The test.** Run `pytest tests/resuming/test_draws_inside_libraries.py`.
