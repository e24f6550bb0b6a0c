# reports-8: a pool feeds a dead actor

## How it showed

A tester of pools, queues and serializers found it. An `ActorPool` keeps giving calls to an actor that has died, so most calls fail.

## Cause

The pool makes an actor idle again whatever its call's outcome, and a dead one answers first.

## Fix

An actor gets its next call only once its result has been read. If that raises the actor's own `ActorDiedError`, it leaves the pool, unless it is the last.

## Tests

`calls_to_an_actor_that_has_died`.

## Cost

The actor also waits while its result is unpickled.
