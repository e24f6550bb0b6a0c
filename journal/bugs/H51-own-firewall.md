# H51: a node whose own firewall drops its large packets cannot send values (open)

**Open.** [H17](H17-only-small-packets.md) had left this case.

## How it showed

A rule on a node's output dropped packets over 1,400 bytes. Reads of the values that it made waited.

## Cause

Such a packet never leaves, so the kernel counts no retransmissions, which is all that the search for black holes looks at.

## What was tried

Nothing was changed. The kernel counts probes instead, but any acknowledgement that arrives resets that count, so it would need a rule of its own.

## What a user sees, and how to avoid it

Reads of that node's values wait. Remove the rule, or lower the interface's MTU to the size that it allows.

## Tests

`own_firewall` in `tests/bugs/test_links.py`, which is expected to fail.
