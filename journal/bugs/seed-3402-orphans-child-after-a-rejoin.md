# seed-3402: an orphan's child runs beside a later attempt of its ancestor

**Found by** the simulator, with `--writers`.

**How it showed.** A child started 30 s after its orphaned parent's lease had ended, while the top task was running again.

**Cause.** A node lists its lagging children only if some lease of a parent's submitter is short. That submitter had rejoined and had a whole lease, which does not count for the orphan.

**Fix.** The children are also looked at whenever the node has an orphan.

**Test.** `an_orphans_child_gets_no_lease_from_a_submitter_that_has_rejoined`.
