# desk-5: A base market has a stressed one's fixing if both made as many writes

Found by a tester of the clients and connectors. Its kind is wrong answer (model-labelled). The release has it too.

**How it showed.** A set-up adds fixings of 1%. One per-worker market shifts SONIA's by 4%, and another shifts Euribor's by 0. A task with the second read 5% for SONIA if its worker had built the first, and otherwise 1%. It is what the fix of user-5 left.

**Promise.** `docs/per-worker.md` says that objects whose builders add different fixings do not share a worker.

**Cause.** `Worker._note_additions` in `_state/surroundings/quantlib.py` takes a build that changes nothing for a repeat of the worker's only addition, if it made the same number of writes.

**Fix.** A build counts as a repeat only if it starts from the same tables as the first, and ends with the same. See [what a builder leaves](../what-a-builder-leaves.md), which has the cost.

**Test.** `test_a_base_market_lacks_the_fixing_of_one_with_as_many_writes`.
