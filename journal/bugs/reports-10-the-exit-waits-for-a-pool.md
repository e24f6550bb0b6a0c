# reports-10: a script with a stuck call in a `Pool` did not exit

## How it showed

A tester of pools, queues and serializers found it. The script gave up with `get(timeout=3)`, and then hung.

## Cause

The exit waited for the pool's `Executor`, as for any other.

## Fix

A `Pool` lasts through the program's exit handlers, and is then terminated, as the standard one is.

## Tests

`its_open_pool_has_a_stuck_call`, `an exit handler may wait for the calls`.

## Cost

A script that relied on the exit to finish its calls must now call `close` and `join`.
