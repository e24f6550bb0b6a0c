# known-63: results on a damaged disk each replay their shared history

Found by reading, in the work on [R78](R78-shared-history-with-no-verdict.md).

**Cause.** A rebuild's shared steps are archived only while other results are known to be lost. Damage is found as each copy is read, so no other was ever known.

**Fix.** When a live node loses a held result's last copy, its owner expects more losses for 10 minutes, and archives shared steps meanwhile.
Counting all that node's results as lost, as was proposed, would not work: they are still listed as readable, so they would be struck off at once.

**Cost.** Archived copies take disk room that nothing else wants.

**Test.** The simulator's `results_that_a_disk_has_damaged_replay_their_shared_history_once`.
