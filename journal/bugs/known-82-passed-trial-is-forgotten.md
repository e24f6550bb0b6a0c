# known-82: a node that has passed its trial is excluded again

**Found by** a reviewer of 538e6337, from reading.

**How it showed.** A submitter sent such a node nothing for 4 s. The job's other submitters then lost it until the exclusion ended.

**Cause.** The head was told that the node could be lent only while its trial stood at `Passed`, and a rest makes the next trial due.

**Fix.** The finding remembers that a trial has passed, until a task fails there again.

**Test.** `a_node_that_has_passed_its_trial_stays_lent_while_nothing_fails`, in tenure-core.
