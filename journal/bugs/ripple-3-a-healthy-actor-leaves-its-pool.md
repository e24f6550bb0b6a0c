# ripple-3: a healthy actor leaves its `ActorPool`

## How it showed

A tester of the fixes to pools and queues found it. A call in an `ActorPool` is given a handle that has failed because another actor has died. The healthy actor that was to run the call leaves the pool for good, so a pool shrinks to one actor with no word of it.

It is a regression of 1d5f3494. Two such calls left one of three actors.

## Cause

`ActorPool._take` takes any `ActorDiedError` that is no `TaskError` for the death of its own actor. An argument's error reaches the call unchanged.

## Fix

An actor leaves its pool only if the `ActorDiedError` names that actor's id. The check runs only after an error.

## Test

`a_pool_keeps_an_actor_whose_argument_has_failed`, in `tests/ray_core/test_queues_and_actor_pools_beside_errors.py`.
