# witness-2: a fallback for a provisional error is published as a file

**Found by** a tester of the core under faults.

**How it showed.** A task behind a cut, or beside a paused driver, caught a provisional `OwnerLostError` and published a fallback. That replaced the right file, or a later attempt read it back and returned 0 for 42.

**Cause.** Only the attempt's return value was discarded.

**Fix.** An attempt that has been shown such an error is killed at `tenure.output`. Its own node has shown it that error, so this holds behind a cut. [The design](../attempts-that-cannot-count.md) has the rule.

**Test.** `test_an_attempt_behind_a_cut_does_not_replace_the_file_of_a_finished_task`, `test_a_fallback_does_not_become_the_result_by_way_of_a_file`, and the simulator's `counting` cases.

**Cost.** A confined attempt waits at `tenure.output` while its submitter or an ancestor's is silent. A process that the task has forked or started does not ask.
