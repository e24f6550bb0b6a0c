# P1: two running tasks hold one licence, and twenty compute on two CPUs

## How it showed

A task lent its licence while it was blocked, and went on while the borrower still used it, even in another job. Twenty
tasks that waited for one value all computed at once on 2 CPUs. So did twenty that merely had a future.

## Cause

A read was answered without a look at what its task had lent. And any open read counted as a block, a future's too.

## Fix

The answer is held until the task has back what it lent (`runner/lending.rs`).

- Named resources: always, whether the read succeeded, failed or timed out. It waits only for tasks that are not blocked,
  so this cannot deadlock.
- The CPU: ahead of every task that has yet to start. A timeout or an error does not wait for it. Nor does a task wait for
  those that have run for 4 s, because it cannot move to another node, and that would be H1 again. The 4 s become four times
  as long for each time over that the CPUs are in use.

A future, or `as_completed`, is now a `Watch`, which blocks nothing. The worker says when a thread really waits for one
(`_waiting.py`). That also ends the deadlock of a task that waits on a future made by an earlier task.

What remains: the node cannot see every thread. A task counts as blocked while *any* thread waits, and while it has a
callback on an unfinished future, since it may be asleep on anything. If it computes meanwhile, it shares what it has lent,
as before. Not to lend would deadlock `await`, joblib and Executors inside tasks.

## Tests

`one_licence` and `compute_at_once` in `tests/bugs`. In `tests/test_waiting.py`: `every_way_to_wait`,
`uses_its_licence_between_waits`, `future_made_by_an_earlier_task` and `cpu_has_gone_to_a_long_one`. The simulator checks
on every seed that running tasks hold no more than their node has (`ResourcesSuffice`). None was replaced.

## Cost

- A lender's timeout, interrupt or error, `OwnerLostError` included, is late for as long as a borrower is running with its
  named resource. The only other way to keep one holder would be to kill the borrower.
- Reasoned: a `get` in a task may take up to 4 s longer when its CPU has gone to a long task. In a task, waiting on a future
  costs one more round trip to the node.
- Protocol: workers have three new requests, `Watch`, `Block` and `Unblock`.
