# throttle-4: a child that is killed for its parent's memory waits a minute at each retry

## How it showed

A tester of the day's fixes to the core found it. A parent holds 1,200 MB and waits for a child that does not fit beside it. After 100 s the child had run twice, and there was no error. On 1acf5991, `OutOfMemoryError` came after 28 s.

## Cause

Since 97cafd25, the killed child's function may not run until the attempt that was to blame has ended, or for 60 s (`limit_after`). That attempt is waiting for the child, so each retry waits for the whole minute.

## Fix

None has been built yet. Dropping the wait whenever the blamed task is blocked would make an unrelated task use up its retries at once. The node would have to know that the blocked task waits for this child.

## Tests

`never_fits_gets_its_error`.
