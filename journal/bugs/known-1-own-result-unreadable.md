# known-1, known-50: a driver's own result stayed unreadable, and a drain failed (open)

Found by `check/check.py --seed 8302 --theme feature_mix`, in [one run before the release](../release-promises.md).

Its likely causes are unreadable-1 to unreadable-3, which are fixed. That was never traced. The seed was run three times at 0da81b0d, on a machine whose load average was 40 to 150 on 32 cores.

| Run | Results made | B1, U1, C2, C4, C5, C30 and D8 | Other promises |
|---|---|---|---|
| 1 | 15,364 | None broken | None broken |
| 2 | 13,140 | None broken | None broken |
| 3 | 8,120 | None broken | D4 was broken 12 times: tasks waited beside an idle node, one for 25.6 s. |

A seed fixes the faults but not their timing, so these runs do not show that either bug is gone.
