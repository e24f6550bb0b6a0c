# tape-6: each joblib call waits 10 s while the head is silent

A tester of the clients and connectors found it at 1acf5991. Its kind is: wait.

## How it showed

The only head is paused, and the program uses joblib with the default `n_jobs`, or makes an `Executor` with no `max_workers`.

Every call of a `Parallel` waits 10 s before it starts, and every new `Executor` 5 s. They start at once if the head has been killed instead.

It breaks C7 (jobs keep running with no head), in time only.

## Cause

`count_cpus` in `_connectors/pool.py` asks the head each time, and falls back on its last count only after that request has timed out. A `Parallel` calls it twice.

## Fix

None yet.

## Test

`test_pools_start_promptly_with_no_head` in `tests/connectors/test_pools_in_a_silence.py`. The control, which passes, has a head that is killed.
