# H17: a job crawled beside a node with a wrong MTU

## How it showed

One node of four lost every incoming packet over 1,400 bytes. A 6 s job took 71 to 138 s.

## Cause

Heartbeats, pings and handshakes all fit in small packets, so the node seemed sound. But the kernel repeats a large packet for ever at the same size, and nothing
behind it arrives. Each new connection was made at once, and stalled in the same way. The node could fetch no input.

## Fix

`link/black_holes.rs`. A sender finds the black hole in one of two ways. New bytes keep arriving on a connection while its own retransmissions keep failing. Or
two connections of a control link in a row stall with nothing acknowledged, and a third is made. It then replaces the connection, logs a warning, and for
ten minutes writes to that host 1,200 bytes at a time, with `MSG_EOR` so that the kernel does not join them. The node goes on working.

`init` still refuses a path that loses large packets from the start.

## Tests

In `tests/bugs/test_links.py`: `only_small_packets`, which now takes 10 s in all, `once_large_packets_are_lost` and `joins_though_large_packets`.

## Cost

One `getsockopt` for each connection that reads, at most twice a second. Sending to a host that is marked takes a system call for each 1,200 bytes. A very lossy or
flapping link may be marked by mistake, which costs only that. Large packets are tried again every ten minutes, with a stall of 2 to 3 s.

A firewall on the sender's own machine that drops large packets as they leave is [H51](H51-own-firewall.md). Losses only on the way to the head are [H50](H50-large-hello.md).

## Review

No host was marked, and every transfer was right, in 30 s with 15% of packets lost each way, and in 30 s at 8 Mbit/s with a queue of 2 s. Long round trips were not tried.
