# known-35: A worker served on with a half-filled table

Found by an earlier review.

**How it showed.** A timeout or a final error cut short the filling of a module's table. Later calls summed 50 for 100.

**Cause.** A pool's worker, and one whose task had caught its timeout, went on.

**Fix.** Both now take no more tasks, unless the worker is a pool's only one. See [what a task leaves](../what-a-task-leaves.md), which has the cost.

**Test.** `leaves_no_half_filled`.
