# W256: workers ignore a patch that has the function's own name (open)

## How it showed

Under `mock.patch("rates.rate", autospec=True, return_value=0.25)`, tasks and an Executor's calls run the module's real function, with no error. It was found in the review of [W247](W247-mocks-in-a-pool.md).
The same happens after `rates.rate = shocked(rates.rate)`, if that decorator uses `functools.wraps`. A method or a class under `autospec` gives an error, and so does a task that uses an attribute of the wrapper, such as `cache_clear`.

A module that has run `from rates import rate` under a patch, which then ended, has the real function in tasks. In a pool the patch never ends. The same goes for a class.

## Cause

A function that can be found under its own name is pickled as that name. So the change arrives as `rates.rate = rates.rate`. A mock with a spec cannot be pickled, since it claims another class.

## Fix

One was built, narrowed, and undone. A module's record noted the functions that its import made. Among the changes, another function in such a place travelled by value, and called the worker's own original.
A mock was pickled by its real class. A function or a class that an import had taken from a changed variable travelled too. That made mocks and plain shocks right.

Fixes are left to try. One sends only mocks. Another sends wrappers once a function in a module's variable shares the task's globals ([W311](W311-one-function-as-two.md)), and a worker skips a patch that its own import or set-up makes.

## Tests

The cases `W256` in `tests/test_risk_programs.py` now pass, and `wrapper_that_cannot_be_sent` is expected to fail.
`test_a_scripts_wrapper_of_a_modules_function_does_no_harm` fails with the fix that was undone. "wrappers that a module or a library installs" and "a spy that has recorded a lock" failed with its first form.

## Cost

None.

## Review

The first review ran about 70 programs. A wrapper that a module installs in a set-up was applied twice, `numpy.errstate` as a wrapper raised `TypeError`, and so did a spy that had recorded a lock, with `RuntimeError`.
So the fix was narrowed to mocks and the script's own wrappers.

The second ran about 50 against that form, as tasks and in a pool. Programs that patch nothing were right: decorators, reloads, `lru_cache`, `singledispatch` and static methods. So were pytest's `monkeypatch`, and simple timers, logs and retries.
These were right without the fix, and not with it. The first review had found the fifth and the sixth.

| Program | With the fix |
|---|---|
| The script's wrapper keeps a cache in a global dict. Each task sets a rate, clears the cache and prices. | Tasks gave 101, 102, 101, 101, 101, 101 for 101 to 106, with no error. The wrapper had a copy of the dict. |
| The cache's key has a global that each task sets. | Tasks gave old prices, with no error. |
| The cache is in a closure, and a pool's calls use the wrapper's `cache_clear`. | They gave old prices, with no error. |
| The wrapper logs a global that each task sets. | `KeyError` or `NameError`. |
| The script installs its wrapper in a cached set-up, which a pool's calls run too. | It was applied twice, with no error. |
| In a pool, a later import has the wrapper as a key. | The look-up failed. |
| A pool's call uses a class that a module imported under a patch, which has ended. | It had the real class, with no error. |
| The wrapper appends its timings to a list, and the driver calls it before each of 50 tasks. | 50 workers and 2.0 s, against one worker and 0.04 s. A pool was as fast as before. |

So it was undone. The old bug gives a wrong number too, for every wrapper that changes a result. But most wrappers only time, log, retry or cache, and those give the right number where workers ignore them.
Neither bug is clearly the likelier, and the fix made right programs wrong.

## With patches

[Patches](R41-routes-to-a-modules-setting.md#fix) have narrowed it. Tasks now run a wrapper that can be pickled, unless a cached set-up may install it again, and an import has the patches of its time. A mock with `autospec` and a wrapper that cannot be pickled are as before.

## With patches for pools

[Pools now get patches too](R41-patches-for-pools.md). They now do as tasks do.

## Outcome

Fixed for mocks. A mock with a spec is pickled by its real class, and a recorded call without asking it for `__setstate__`. So `autospec=True` works for a function, a method and a class, and so does a mock that the driver has already called, which used to raise.
`W256-tasks` and `W256-executor` pass, and `tests/bugs/test_remaining_changes.py` has a method and a spy. As with any change, a mock that the driver calls between two tasks needs a new worker.

A wrapper that cannot be pickled is still ignored. To raise there would refuse every wrapper that only times or logs behind a connection, and was not tried again.

## Review of the outcome

Mocks of instances, classes and methods were tried, with `wraps`, `spec_set` and side effects. One bug is left (`mocks_new_return_value` in `tests/bugs/test_review_of_endings_and_moves.py`).
If the driver gives another `return_value` to a mock that a task has used, later tasks silently get the old one. A pool gets the new one.
A plain mock did so before the fix. One with a spec raised, since it could not be sent at all.
