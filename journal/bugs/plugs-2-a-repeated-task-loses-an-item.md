# plugs-2: a task that met a stale cache ran again, and lost a queue's item

## How it showed

A tester of pools and connectors found it. A task took an item from a `Queue`, set a module's variable and called a cached function that reads it. Of 20 items, 19 were left, and nothing was raised.

## Cause

The worker found the stale entry only as the task ended, and handed the task to a fresh worker whatever it had done.

## Fix

The look-up drops the older entries, so the task gets the right value in its one run. Where that is not possible, a task runs again only if it has had no effect, and raises otherwise.

## Tests

`plugs_2_`, and `tests/state/test_calls_that_meet_a_stale_cache.py`.

## Cost

A task that changes what a singleton reads, and also writes a file, may now raise `StateError`, where it used to run twice. See [Each call once](../each-call-once.md).
