# R8: a result was lost if a task had only read an object like it (open)

Found by a tester, in the review of e9aff426.

## How it showed

81 of 366 ordinary values were refused their rebuild, such as a sparse matrix after `max()`, a fitted model after `predict`, and a dataclass with a `cached_property`.

## Cause

Objects fill caches when they are read, and pickle them. The digest trusted whole packages, and the `__dict__` of any instance.

## Fix

Only listed types, and classes with no code that runs on a finished instance, rely on a rebuild. All others are kept. See [the worker's rule](../trusted-results.md), which also lists the older tests that were replaced.

## Tests

`after_a_task_has_read_that` in `tests/bugs/test_lineage.py`, all of `tests/bugs/test_digest_stability.py`, and `tests/test_trust.py`.

## Cost

124 of those 366 values are now copied to their owner. So is any instance of a class with a method, even a harmless one. [Inspection takes time too](../trusted-results.md#cost).

## Review

See [the review of the worker's rule](../trusted-results.md#review), which mended three regressions.

## What is left

A function may add a cache to a module's object from outside a class that has no methods. Such a result is trusted, and its rebuild is refused.
Nothing in the value shows that, so closing it means doubting every instance. The test is `added_a_cache_to_it` in `tests/bugs/test_more_lineage.py`.

## Outcome

Tried. Every instance with a `__dict__` was doubted, and `added_a_cache_to_it` passed. But then every result with an ordinary dataclass is copied to its owner, which may be one driver for 2,000 machines.
That broke `ordinary_results_are_rebuilt_and_not_kept` in `tests/bugs/test_digest_stability.py`, and a case of `tests/test_trust.py`. So it was not kept.
