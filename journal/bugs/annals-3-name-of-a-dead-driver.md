# annals-3: Name of a dead driver

A tester of the core under faults found it. Its kind is "error in a sound program" (model-labelled).

**How it showed.** A driver's machine has died. For up to an hour, `get_actor` of one of its shared names waits a minute and raises `ActorUnavailableError`. A relaunch that creates its actor on `ValueError` fails, though the name can be claimed at once.

**The cause.** `Hosted::absent` keeps the name for `DORMANCY`, and `NameMessage::Recall` in `node/names.rs` answers `Unknown` meanwhile. A claim does not ask. 0.2.0 raises `ValueError`.

**The fix.** A driver's look-up asks the nodes about a silent job only for a lease after that job's verdict, which is as long as a claim can be held up. After that it raises `ValueError`.
A task's look-up still waits and raises `ActorUnavailableError`. A dead machine cannot be told from a paused one, and a pause must not decide a task's value ([tally-16](tally-16-name-of-a-paused-driver.md)).

**The test.** See `test_the_name_of_a_driver_whose_machine_has_died_is_found_to_be_free` in `tests/ray_core/test_actors_in_outages.py`.
