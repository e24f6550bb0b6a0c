# handover-6: A link became a stale copy once its old target was deleted

A tester of the fixes to saved runs and submitted jobs found it at 5c1b9575. Its kind is "wrong answer" (model-labelled).

**How it showed.** `current` moved from Monday's folder to Tuesday's, and Monday's was deleted. The next launch read its copy of Monday's curve.

**The cause.** Only the old target could show that the node shares the data.

**The fix.** The link also stays if its last link's folder is shared, and it leads to the same volume as before.

**The test.** Run `pytest tests -k old_target_has_been_cleared`.
