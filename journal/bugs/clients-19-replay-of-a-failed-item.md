# clients-19: `replay` does not run the item that failed

**Found by** a tester of batches, packages and replays.

**How it showed.** For a part with one item it raised `AssertionError`. For a following batch or a reduction it raised the stored error without running anything.

**Cause**, as the tester gave it. In `_replay/calls.py`, `_call` runs the whole part in the driver when it lacks an item's offset, and `_fetch` does not trace a failure back to its item.

**Fix.** A failed item that is another call's input is run here, as a freed one is. So is the first failed item of a reduction's part. If a whole part has failed, its items run in order. No cost is expected.

**Test.** `tests/operations/test_inputs_of_replays.py` has `test_replay_runs_the_item_in_which_a_failure_began`.
