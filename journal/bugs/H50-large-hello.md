# H50: a node could not join if its large packets to the head were lost

## How it showed

The head's machine dropped incoming packets over 1,400 bytes. A node whose `Hello` was larger never joined. [H17](H17-only-small-packets.md) had left this case.

## Cause

A black hole was found only on a connection that was still receiving, or on a control link. The head says nothing until it has the `Hello`.

## Fix

If a node gives up a connection on which the head has never spoken, while the kernel is still retransmitting, it sends that host small packets (`link/head.rs`).

## Tests

`to_the_head_are_lost` in `tests/bugs/test_links.py`.

## Cost

A cut that begins between the handshake and the `Hello` marks the head's host by mistake, for ten minutes, with a warning in the log.

## Review

An independent attack tried losses both ways with a `Hello` of 20 KB, a restart of the head, and a return after a verdict. The node joined
each time, and a new driver was refused with a clear error.
