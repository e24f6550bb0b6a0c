# annals-3: Name of a dead driver

A tester of the core under faults found it. Its kind is "error in a sound program" (model-labelled).

**How it showed.** A driver's machine has died. For up to an hour, `get_actor` of one of its shared names waits a minute and raises `ActorUnavailableError`. A relaunch that creates its actor on `ValueError` fails, though the name can be claimed at once.

**The cause, from reading.** `Hosted::absent` keeps the name for `DORMANCY`, and `NameMessage::Recall` in `node/names.rs` answers `Unknown` meanwhile. A claim does not ask. 0.2.0 raises `ValueError`.

**A proposed fix.** Answer that nobody has the name from the moment that a claim would be granted.

**The test.** `pytest --runxfail -m "" tests -k whose_machine_has_died_is_found_to_be_free`.
