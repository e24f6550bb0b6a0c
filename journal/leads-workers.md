# Leads about workers

| Lead | Outcome |
|---|---|
| A task that waits on a future made by an earlier task keeps its CPU | Fixed with [P1](bugs/P1-two-holders-of-one-licence.md). The test is `future_made_by_an_earlier_task`. |
| A cancel that arrives before `activity.begin` may be lost | Fixed with [L7](bugs/L7-cancel-signal.md). The worker looks for an interrupt once the task has begun. |
| Under gevent's `patch_all`, `init` hangs | [H37](bugs/H37-green-threads.md). |
| Suspended workers that own results are never retired | No bug, by reading: like an idle worker, it is kept so that its results live, and is retired once they are released. It has no CPU or resource, and the limit on workers counts attempts, so it keeps no task from starting. |
