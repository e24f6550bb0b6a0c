# core-95: a retired actor's call runs among those of a retry

## How it showed

The simulator found it, in seed 1027 of `--actors`. On a real cluster, a task's child started an actor, which called a shared total and was dropped. That call was still waiting for its input when the task crashed. It then ran among the retry's calls, and the total was 200 in place of 100, with no error.

## Cause

An actor whose call is refused as overtaken takes that to mean that it has outlived its ancestors, and sends the call again without them. The table of a retired actor did the same, though that actor had been given up with its ancestors.

## Fix

The calls that a retired actor leaves unstarted count as children of its life, as a task's do (`leave_children`). So the order to give up an ancestor reaches them, and they are withdrawn. An actor that a driver or another actor has created has no ancestors, and one that is moving has not retired, so those are left as they were. The first version included an actor's actors, and `tenure.kill` of the creator then cancelled the calls of one that it had dropped in the last 50 ms.

An actor that others have used stopped being its creator's child only while it was alive. It now stays so after it retires. Otherwise the loss of its creator's ancestor would cancel calls that it had made for those others.

A first fix marked the actor's table when its life was given up. The runner has the life for only a moment after it retires, so the real case still gave 200 in seven runs of eight. That fix has been deleted.

From reading, two corners change for the worse. If the worker of the finished task that created an actor crashes while that actor is exiting, its waiting calls are cancelled, as they would have been a moment earlier. Or a shared actor retires with a call waiting, and then its owner's node is lost together with an ancestor's attempt. The call is an orphan of that attempt, so it is cancelled, where it used to run. The actor itself would have died with that node.

## Tests

They are in `tests/ray_core/test_calls_of_finished_children.py`. `test_nor_does_an_actor_that_has_retired` and four cases with a lost node or a creator's retry gave 200 without the fix.
Six more cases check that the call still runs if the actor was shared, or no attempt is lost. They passed before the fix too.

## Cost

A task's actor that retires with calls waiting is remembered by its owner until they have started, which takes a few messages. If an ancestor raises and is retried meanwhile, the retry waits for those calls, as it does for a child task's. Neither cost was timed.
