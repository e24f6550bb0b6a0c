# polling-1: cancelled futures grow the driver

Found from a public report about another tool.

## How it showed

Ten tasks sleep. The driver wraps their handles in futures, waits 0.1 ms and cancels those, 5,000 times. It grew by 92 MiB, and at c2763174 by under 10.

## Cause

A cancelled future stays in `Resolver._pending` until the resolving thread takes it. For each one, that thread asked its node why the value was late, to word a timeout that nobody would see.
It also let go of the GIL twice more, though the reply was at hand. Each time it had to wait for a busy event loop, which made ten more futures meanwhile.

## Fix

The thread keeps the GIL when a reply is at hand, and asks nothing about a cancelled future. The two changes were not measured apart.

## Tests

`test_polling_with_futures_does_not_grow_the_driver`.
