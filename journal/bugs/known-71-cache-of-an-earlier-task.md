# known-71: A child was refused for a cache that an earlier task had filled

Found by an earlier review.

**How it showed.** A parent saw a `StateError` only if its worker had run another task first.

**Cause.** The parent's call carried that task's change to an undeclared cache.

**Fix.** That worker now takes no more tasks. See [what a task leaves](../what-a-task-leaves.md). The other rows with this id are separate bugs.

**Test.** `cache_that_an_earlier_task_filled`.
