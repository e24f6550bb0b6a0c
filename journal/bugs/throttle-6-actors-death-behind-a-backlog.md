# throttle-6: behind a backlog, a call to a dead actor raises only when the backlog has gone

## How it showed

A tester of the day's fixes to the core found it. An actor dies on a node whose link has a backlog of small values. A call raises `ActorDiedError` after 31 s, and so does a call to an actor that it had created. On 1acf5991, both raised `ActorUnavailableError` after 8 s.

## Cause

From reading: since c06c533e a `Pong` overtakes the backlog, so the node never seems silent. The fix for strain-11 asks about the owners of results, but the news of an actor's death is still in the ordered stream.

## Fix

None has been built yet.

## Tests

`dead_actor_raises_behind`.
