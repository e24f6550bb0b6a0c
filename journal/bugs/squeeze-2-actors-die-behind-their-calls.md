# squeeze-2: actors are killed while their calls wait for a link

## How it showed

A tester of scarce memory, slow links and priorities found it. A driver submitted 5,000 calls of 50 KB on a link of 50 Mbit/s, and the actor died after 24 s. On 1 Gbit/s, all 24 actors of a larger job died.

## Cause

A caller sent 4,096 calls ahead to each actor, whatever their size. The answer that renews the node's lease waited behind them, in the same ordered stream.

## Fix

[Urgent messages](../liveness-and-backlogs.md) extend the lease past any backlog. A caller also sends only 8 MiB of arguments ahead to each actor, or 16 calls if that is more.

## Tests

`test_an_actor_outlasts_a_backlog_of_calls_on_its_drivers_link`, and the simulator's `a_worker_outlives_a_backlog_in_either_direction`.

## Cost

The protocol has two more messages, and each segment one more byte. One caller can send one actor at most 8 MiB of inline arguments in each round trip.
