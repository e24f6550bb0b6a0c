# W4c: an executor of one worker started again after a crash

## How it showed

After its worker died, `Executor(1, random.seed, [7])` drew the same numbers again. Counters and lists that calls had kept started afresh.

## Cause

The new worker ran the initializer, and knew nothing of the earlier calls.

## Fix

With `max_workers=1`, each result carries a checkpoint (`_checkpoints.py`): the global generators, the settings of W10b, and the environment variables,
script variables and module variables that calls have changed. A call that meets another worker restores it first. If it cannot be pickled, that call
raises `BrokenProcessPool`. Running the earlier calls again was rejected, since it would repeat their writes.

Wider pools are unchanged: no program can rely on which worker gets a call, and the standard pool's workers repeat each other's draws too.

## Tests

`does_not_repeat_its_draws_after_a_crash` in `tests/bugs`, and three of `a_pool_of_one_worker` in `tests/test_pools.py`.

## Cost

Reasoned: with `max_workers=1`, each call ends by pickling and hashing the globals of the script and of the user's modules, and carries about 5 KB more.
What calls have changed goes to the caller whenever any of it changes, so a growing cache is sent again and again.

## Review

An independent attack. Generators, variables and the environment held. It lost what W4d lists, and a variable that a call had added to a module.

A second attack found only W96.
