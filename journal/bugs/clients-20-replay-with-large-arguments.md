# clients-20: `replay` cannot load a handle among large arguments

**Found by** a tester of batches, packages and replays.

**How it showed.** It raised "Only tenure itself can load this pickle".

**Cause**, as the tester gave it. `decode` in `crates/python/src/provenance.rs` leaves out the handles that such arguments mention.

**Fix.** It now reads such arguments itself, and loads them with the handles that the call lists. No cost is expected.

**Test.** `tests/operations/test_inputs_of_replays.py` has `test_replay_loads_a_handle_among_large_arguments`.
