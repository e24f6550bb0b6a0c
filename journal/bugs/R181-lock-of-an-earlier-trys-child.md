# R181: A task fails for good if its child meets the lock of an earlier try's child (open)

Found by a tester, in the review of db4d1e7c.

## How it showed

A child takes a `flock` that does not wait, so it is safe to repeat after a crash. Its parent's worker is stopped by a signal, and is replaced. The first child runs on, the second meets its lock, and the parent fails for good with
`BlockingIOError`. So it does if the parent's node is killed while the first child is in a native call, since the retry starts at once and the orphan is killed only after 2 s. A task that takes the lock itself succeeds.

It breaks U1, D12 and F3.

## Cause

Files and lines are those of db4d1e7c.

[R112](R112-second-attempt-that-raises.md)'s rule, `has_overlapped` in `owner/repeats.rs:162`, looks only at the task's own attempts. The first has ended, and the branches to its children are not consulted.

## Outcome

Fixed for children that end in time (`owner/earlier_tries.rs`). An exception does not count if a fault had ended an earlier attempt that had unfinished children, or if an attempt was lost with its node in the last 3 s.
The task rests for up to 3 s and runs again with no retry used, until a try has begun after those children had ended. A try that raised or reached its time limit is no fault, so `max_retries` counts those as before.

That lasts at most 10 s plus three times the function's longest run. A child that keeps its lock for longer still fails the task, and so does a grandchild below a dead node, which [runs on](R175-orphaned-grandchildren.md#outcome).
One long rest was built first, and left CPUs idle in the simulator (seed 3878). No limit at all was not tried, since an old child that never ends would then hang a task that really raises, as in [R112](R112-second-attempt-that-raises.md#review).

## Tests

`first_trys_lock` in `tests/bugs/test_core_fourth_review.py`, and `lock_of_an_orphan` in `tests/bugs/test_orphans.py`. `keeps_its_lock` there shows what is left, and is expected to fail.

## Cost

After such a fault, a task that really raises runs again every 3 s for as long as that lasts, and its error is that late.

## Review

With no fault, a parent that raises beside its children runs exactly as often as `max_retries` says (`tests/bugs/test_review_of_orphans.py`). A drain adds no run.

The 3 s after a node's loss cover every task that had been sent there, even one that has no children or had not begun. If it raises, it runs twice with `max_retries=0`, and its error is 3 s late. Promise 5 allows that, so it was left.

Those 3 s leave one to spare. If the orphan's node is also paused for 1.3 s as the parent's is killed, the orphan keeps its lock past them, and the parent still fails.
So would `lock_of_an_orphan` on a machine that stalls for that long. It passed on one CPU beside six busy loops.
