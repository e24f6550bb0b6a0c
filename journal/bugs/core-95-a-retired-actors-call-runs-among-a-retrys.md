# core-95: a retired actor's call runs among those of a retry

## How it showed

The simulator found it, in seed 1027 of `--actors`. On a real cluster, a task's child started an actor, which called a shared total and was dropped. That call was still waiting for its input when the task crashed. It then ran among the retry's calls, and the total was 200 in place of 100, with no error.

## Cause

An actor whose call is refused as overtaken takes that to mean that it has outlived its ancestors, and sends the call again without them. The table of a retired actor did the same, though that actor had been given up with its ancestors.

## Fix

The calls that a retired actor leaves unstarted count as children of its life, as a task's do (`leave_children`). So the order to give up an ancestor reaches them, and they are withdrawn. A driver's actor has no ancestors, and an actor that is moving has not retired, so both are left as they were.

An actor that others have used stopped being its creator's child only while it was alive. It now stays so after it retires. Otherwise the loss of its creator's ancestor would cancel calls that it had made for those others.

A first fix marked the actor's table when its life was given up. The runner has the life for only a moment after it retires, so the real case still gave 200 in seven runs of eight. That fix has been deleted.

From reading, one corner changes for the worse. A shared actor retires with a call waiting, and then its owner's node is lost together with an ancestor's attempt. The call is an orphan of that attempt, so it is cancelled, where it used to run. The actor itself would have died with that node.

## Tests

They are in `tests/ray_core/test_calls_of_finished_children.py`. `test_nor_does_an_actor_that_has_retired` and both cases of `test_a_retired_actors_call_ends_with_an_attempt_that_is_lost_with_its_node` gave 200 without the fix.
Five more cases check that the call still runs if the actor was shared or no attempt is lost. They passed before the fix too.

## Cost

A task's actor that retires with calls waiting is remembered by its owner until they have started, which takes a few messages. If an ancestor raises and is retried meanwhile, the retry waits for those calls, as it does for a child task's. Neither cost was timed.
