# S23: a node whose welcome was lost stayed mute

## How it showed

In simulator seeds 13681 and 16679, a value was still held over 30 s after its last reference had gone.

## Cause

A head told the other members of a new node, and was lost before it had told that node. They sent it tasks. But a node says nothing to its peers until it is admitted,
so it never ended those attempts, and their handles stayed held until a head was back.

## Fix

A message names the incarnation that it is for, and a peer can have learnt that only from a head that admitted it. So a new node that has had such a message, and no welcome
within 4 s, takes itself for admitted (`cluster/membership.rs`). It is then like any member that has missed the head's latest updates.

A driver still waits for its welcome, and so does a node that is rejoining after its verdict.

## Tests

`a_node_whose_welcome_was_lost_with_the_head_answers_its_peers`, in the simulator's `cases`, fails without the fix.

## Cost

Until a head is back, such a node may know only the peers that have spoken to it.

## Review

It was only read. The node must have a term, and it gets that from a head's update that also has the whole roster and the horizon. So it has caught up to that moment, and knows more peers than the cost above says.
It is a new incarnation, with no results of its own to answer for.
