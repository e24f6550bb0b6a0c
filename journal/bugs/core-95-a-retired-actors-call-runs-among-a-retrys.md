# core-95: a retired actor's call runs among those of a retry

## How it showed

The simulator found it, in seed 1027 of `--actors`. On a real cluster, a task's child started an actor, which called a shared total and was dropped. That call was still waiting for its input when the task crashed. It then ran among the retry's calls, and the total was 200 in place of 100, with no error.

## Cause

An actor whose call is refused as overtaken takes that to mean that it has outlived its ancestors, and sends the call again without them. The table of a retired actor did the same, though that actor had been given up with its ancestors.

## Fix

When the life of a retired actor is given up, its table is marked, and a call that is then refused is not sent again.

The mark is set only while the runner still has the life, which it keeps until the calls have been sent. From reading, a call that is already on a slow link when its ancestor is given up could still be sent again. That has not been reproduced.

## Tests

`test_nor_does_an_actor_that_has_retired`.

## Cost

Giving up a retired actor looks once at each table of its node.
