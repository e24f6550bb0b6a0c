# throttle-5: a task that submits 200 MB of calls waits for a third of them

## How it showed

A tester of the day's fixes to the core found it. A task submits 4,000 trials of 0.5 s with arguments of 50 KB, takes the first result and cancels the rest. That took 1.4 s on 1acf5991, and now has not ended after 60 s. The same code in a driver ends at once.

## Cause

Since 97cafd25, a worker's `remote` waits while its unfinished calls have 128 MB of arguments, however much memory is free (`channel/pacing.rs`). The limit rises only if no call ends. So about 1,400 trials must finish before the task reaches its `wait`.

## Fix

None has been built yet.

## Tests

`search_ends_soon_after`.
