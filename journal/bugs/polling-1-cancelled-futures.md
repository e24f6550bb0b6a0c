# polling-1: cancelled futures grow the driver (open)

Found from a public report about another tool.

## How it showed

Ten tasks sleep. The driver wraps their handles in futures, waits 0.1 ms and cancels those, 5,000 times. It grew by 92 MiB, and at c2763174 by under 10.

## Cause

It has not been traced. A cancelled future stays in `Resolver._pending` until the resolving thread takes it, and that thread probably falls behind a busy event loop.

## Tests

`test_polling_with_futures_does_not_grow_the_driver`, which is expected to fail.
