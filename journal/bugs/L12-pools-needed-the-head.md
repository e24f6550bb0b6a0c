# L12: a restart of the head failed joblib and `Executor()`

## How it showed

`Parallel(-1)` and `Executor()` raised `ClusterConnectionError` while the head was restarting.

## Cause

Both asked the head for the number of CPUs.

## Fix

`_pool.count_cpus` falls back on the last count. If there is none it keeps asking for 10 s, and then takes this machine's. The count only limits how many calls are out at once.

## Tests

`fails_no_pool` in `tests/bugs`.

## Cost

Reasoned: a process's first pool may wait 10 s for a head, and is narrower than the cluster if none comes.

## Review

An independent search. The code was read, and nothing was found. No new program restarted the head.
