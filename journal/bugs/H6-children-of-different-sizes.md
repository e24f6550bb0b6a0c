# H6: a parent that holds a resource deadlocks with children of different sizes

## How it showed

A parent with both GPUs waited for a child that needed both, beside two that needed one each. It never ran.

## Cause

A submitter sent a task that may borrow only if one of its *own* attempts was blocked on that node. The parent was another
submitter's, and the small children used up the GPUs in the submitter's count.

## Fix

Only the runner knows what can be borrowed, so such a task is sent whatever that count says (`policy/seat.rs`). If every
node is short, it tries each in turn, since it may be able to start only beside its lender. H1's file has the rule.

## Tests

`needs_more_than_its_siblings` in `tests/bugs`, and the simulator's `cases/nesting.rs`. None was replaced.

## Cost

Reasoned: such a task may wait up to 2 s on a node where it cannot start, before it tries the next.

## Second review

The fix held in the random programs that [H1](H1-nested-tasks-beside-a-long-one.md#second-review) describes.
