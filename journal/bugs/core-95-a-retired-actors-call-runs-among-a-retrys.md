# core-95: a retired actor's call runs among those of a retry

## How it showed

The simulator found it, in seed 1027 of `--actors`. On a real cluster, a task's child started an actor, which called a shared total and was dropped. That call was still waiting for its input when the task crashed. It then ran among the retry's calls, and the total was 200 in place of 100, with no error.

## Cause

An actor whose call is refused as overtaken takes that to mean that it has outlived its ancestors, and sends the call again without them. The table of a retired actor did the same, though that actor had been given up with its ancestors.

## Fix

This is a partial fix, and **the case above is still open**. When the life of a retired actor is given up, its table is marked, and a call that is then refused is not sent again. That mends the seed. But the order to give up comes only while the runner still has the life, which is usually a moment. With the fix, the real case still gave 200 in seven runs of eight.

The next thing to try is to count a retired actor's unstarted calls as children of its life (`leave_children`), as a task's are. The life is stopped like a redundant attempt, so that must not withdraw the calls of an actor whose ancestors count. Refusing every overtaken call of a retired actor would be wrong, since a shared actor may rightly outlive its ancestors and retire later.

## Tests

`test_nor_does_an_actor_that_has_retired` is expected to fail. The partial fix has no test but the seed.

## Cost

Giving up a retired actor looks once at each table of its node.
