# T11: the head's vouching had no bound

## How it showed

By reading. A read waited for ever on an owner that never answered it, if the head heard both nodes and no relay got through.

## Cause

A read does not give up while a head vouches for the owner's node. The head vouches for any node that it hears.

## Fix

The head's word counts for 5 minutes, the longest that a cut may last. The read then fails with the provisional `OwnerLostError`.

The bound is not 8 s, because the head knows that the node lives, and its readers would fail whenever one link was slow.

If a worker died on that node meanwhile, its readers' error was that late too. So each heartbeat now names the last 32 workers that have died there with results in the last 5 minutes.
The head passes them on to members that say they cannot reach the node, and their reads fail with the final `OwnerLostError`, within about 4 s. Nothing is guessed, so no live worker's handle fails.
A `pickle.loads` of such a worker's name [ends then too](known-52-load-of-a-dead-workers-name.md).

## Tests

`a_heads_word_for_a_peer_that_never_answers_is_not_believed_for_ever` in `cluster/suspicion.rs`. The simulator's `a_reader_that_cannot_reach_a_live_node…`, which was expected to panic.

## Cost

A read through such a cut of over 5 minutes must be repeated. Protocol: `dead_owners` in `Usage` and in `Ack`.

## Review

Of the word through the head, by reading and by the simulator's seeds, by somebody who did not write it. Nothing broke. A worker is reported only once its table has been closed, so one whose node has inherited its results is not.
