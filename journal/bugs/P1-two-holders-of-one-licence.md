# P1: two running tasks hold one licence, and twenty compute on two CPUs

It is fixed, but for two cases that [cannot be](#why-what-is-left-cannot-be-fixed).

## How it showed

A task lent its licence while it was blocked, and went on while the borrower still used it, even in another job. Twenty
tasks that waited for one value all computed at once on 2 CPUs. So did twenty that merely had a future.

## Cause

A read was answered without a look at what its task had lent. And any open read counted as a block, a future's too.

## Fix

The answer is held until the task has back what it lent (`runner/lending.rs`).

- Named resources: whether the read succeeded, failed or timed out. It waits only for tasks that are not blocked. A task that
  is awaited by a holder of nothing but memory may borrow only memory.
- The CPU: ahead of every task that has yet to start. A timeout or an error does not wait for it. Nor does a task wait for
  those that have run for 4 s, because it cannot move to another node, and that would be H1 again. The 4 s become four times
  as long for each time over that the CPUs are in use.

A future, or `as_completed`, is now a `Watch`, which blocks nothing. The worker says when a thread really waits for one
(`_waiting.py`). That also ends the deadlock of a task that waits on a future made by an earlier task.

**It is only partly fixed.** The first version held every answer without a bound. Then a parent that timed out in order to cancel
its child, which had its licence and would never end, hung. One of three things must give there. Not to lend in a timed wait
brings back H2. To kill the borrower repeats its side effects with no fault, which is W1. So a task that has left a wait early
waits 10 s for a long borrower, and then runs beside it. `OwnerLostError` does not wait, for promise 4.

The node also cannot see every thread. A task counts as blocked while *any* thread waits, and while it has a
callback on an unfinished future, since it may be asleep on anything. If it computes meanwhile, it shares what it has lent,
as before. Not to lend would deadlock `await`, joblib and Executors inside tasks.

## Tests

`one_licence` and `compute_at_once` in `tests/bugs`. In `tests/test_waiting.py`: `every_way_to_wait`,
`uses_its_licence_between_waits`, `future_made_by_an_earlier_task` and `cpu_has_gone_to_a_long_one`. The simulator checks
on every seed that running tasks hold no more than their node has (`ResourcesSuffice`). None was replaced.
What is left is shown by the tests in `tests/test_waiting.py` that are expected to fail.

An independent review ran random nested programs on one node and on three, with a node killed or paused, and found one holder
throughout. It found the hang above, a licence lent for the sake of a task that held only memory, and the two cases that are left.
The first two are fixed: `can_still_cancel` and `holds_only_memory`.

## Cost

- A lender's timeout, interrupt or error is up to 10 s late while a borrower is running with its named resource.
- Reasoned: a `get` in a task may take up to 4 s longer when its CPU has gone to a long task. In a task, waiting on a future
  costs one more round trip to the node.
- Protocol: `Rank` has a new flag. Workers have three new requests, `Watch`, `Block` and `Unblock`.

## Why what is left cannot be fixed

A second attempt, by somebody else, found no rule that keeps one running holder and hangs nothing.

**A timeout.** A parent has the only licence, and its child needs it. The parent calls `wait([child], timeout=1)`. Three programs are
the same up to there. In A the parent waits again until the child is done. In B it uses the licence. In C it cancels the child, which
would never end. The node must choose before it knows which it has:

| The node | Then |
|---|---|
| does not lend | A hangs, which is H2. If it lends only after some timeouts, B and C can time out as often first. |
| holds the answer until the child ends | C hangs. A long child cannot be told from an endless one. |
| kills the child | In A, a sound task is cut short and run again, with no fault. That is W1, and corrupts output. |
| stops the child with a signal | The child still has its licence checked out, or its memory on the GPU. |
| fails the parent | A and C fail, though they are sound and use the licence once at a time. |
| answers | B has two holders. |

**A callback.** A parent that has added a callback and calls `time.sleep` may be waiting for the callback to set a flag, or may be about
to use its licence. It makes no call in which the node could hold it. Not to lend hangs the first, and to lend shares in the second.

So the last row stays, after 10 s. To avoid it, a task should not use a named resource while a child that needs it is unfinished:
`get` the child, or cancel it and `wait` for it, first. Or it should leave the resource to its children.

## Second review

The fix held in the random programs that [H1](H1-nested-tasks-beside-a-long-one.md#second-review) describes.
Reading found a race of a few instructions, in which a callback could be called before its task had its licence back. It is closed
(`add_done_callback` in `_waiting.py`), and has no test of its own.
