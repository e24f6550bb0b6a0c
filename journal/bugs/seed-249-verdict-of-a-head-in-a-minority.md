# seed-249: a reader seemed to wait for ever for a verdict

Found by the simulator, with `--small-drivers`.

**How it showed.** Most nodes crashed, and one of them had the last copy of a doubted value whose rebuild differed. Its reader was still waiting when the run was stopped, after 120 s with no progress.

**Cause.** The head was in a minority, and withholds its verdicts for 5 minutes then. The reader is right to wait, since the node may only be cut off.
`JobAwaitsQuorum` allows that wait, but the oracle looked only at the nodes that had run or held the value, and not at one that had taken its second copy.

**Fix.** The oracle counts those nodes too. The core is unchanged. The same seed then runs to its end, and keeps every promise.

**Test.** The simulator's `a_read_of_a_doubted_value_ends_with_the_late_verdict_on_its_last_node`.

Seed 1134 later showed a second gap. A task's outcome waited for the verdict on a dead driver that had lent it a handle, and that driver's grace period began only after the 5 minutes. The oracle allowed those 19 s only to the driver's own workers.
