# squeeze-1: a node keeps every byte that it has sent to a busy actor

## How it showed

A tester of scarce memory, slow links and priorities found it. A driver streamed calls of 50 KB to a quick actor. With at most 50 MB unfinished, the node grew to 2.9 GB and killed the actor for memory.

## Cause

A worker's `Outbox` freed its bytes only when a flush emptied it. The node refilled it as each call ended, so it never emptied.

## Fix

A flush frees what has been written once that is half of the buffer. `Inbox` had the same rule for a buffer that one large frame had stretched, and now shrinks once it is mostly empty.

## Tests

`test_a_stream_of_calls_to_an_actor_does_not_fill_its_nodes_memory`, and the node's `an_outbox_that_never_empties_frees_what_it_has_written`.

## Cost

At most one more copy of each byte, and only while the worker's socket is full.
