# known-1, known-50: a driver's own result stayed unreadable, and a drain failed (open)

Found by `check/check.py --seed 8302 --theme feature_mix`, in [one run before the release](../release-promises.md).

Its likely causes are unreadable-1 to unreadable-3, which are fixed. That was never traced. The seed was run three times at 0da81b0d, on a machine whose load average was 40 to 150 on 32 cores.

| Run | Results made | B1, U1, C2, C4, C5, C30 and D8 | Other promises |
|---|---|---|---|
| 1 | 15,364 | None broken | None broken |
| 2 | 13,140 | None broken | None broken |
| 3 | 8,120 | None broken | D4 was broken 12 times: tasks waited beside an idle node, one for 25.6 s. |

A seed fixes the faults but not their timing, so these runs do not show that either bug is gone.

## Seven more runs

They ran at e592424b, on a busy machine. None showed known-1, and five broke no promise. One broke B4: a `pickle.loads` returned 14.9 s after its owner's death, in a driver that had itself been cut off until then. The guarantees say that such a load waits.

One broke D8, which is known-50. The node's store was empty 2 s into its drain. A driver lost power a second later, and the head stopped before its verdict. The node exited with 1 after 30 s.

**Cause.** A draining node waits for each submitter's farewell, and only a verdict ended that wait. This is inferred from the record, which does not say what the node waited for.

**Fix.** With no head, the wait for a silent submitter ends after 19 s, which is when its verdict would have come. A node that still has that driver's copies goes on waiting, as in [R188](R188-drain-after-head-and-driver.md).

**Test.** The simulator's `an_empty_node_drains_though_a_driver_has_lost_power_and_there_is_no_head`.
