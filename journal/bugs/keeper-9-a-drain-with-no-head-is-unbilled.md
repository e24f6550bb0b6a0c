# keeper-9: a node that drains while there is no head takes its work out of the bill

## How it showed

A tester of the operator's tools found it. The job was billed 8 of 48 CPU seconds, and the new head counted the node as missing.

## Cause

A node that had drained waited only for its lines to be saved, and only its goodbye to a head showed that it had left by choice.

## Fix

It waits for receipts for its parts too. With none after 3 s, it leaves them and its farewell with up to three other nodes, which tell the next head. With no other node it waits up to 60 s.

## Tests

`drains_while_the_head_restarts`.

## Cost

A drain with unsaved work waits for one more save. With no head and no other node it takes up to 60 s, as it did with unsaved lines.
