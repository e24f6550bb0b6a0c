# W100: a task had half of a model that the driver had fitted (open)

## How it showed

The driver fitted a module's `GradientBoostingRegressor` again, and a task predicted -10.98 where the driver did -7.02. Models that the
driver added to a module's dict or list were missing, with no error. So were the job's own objects with a lock in a set, a deque or a list
of pairs.

And a task raised if it only made an object that adds itself to its class's list, once the driver had made one with a generator. That was
right at d808c23.

## Cause

Fitting leaves a `RandomState` in many estimators. A value with a generator is sent part by part, so the trees stayed behind and the other
attributes did not. [W83](W83-objects-that-were-passed-over.md) looked only at lists and dicts of the job's own objects, and refused every
use of such a list.

## Fix

A generator inside an object of scikit-learn's travels with it (`_pickling.py`). W83's error now covers sets, deques, pairs, and objects of
SciPy and scikit-learn. A task may still add to such a collection and remove from it.

## Tests

`models_that_the_driver_has_fitted` and `may_add_to_a_collection` in `tests/test_sent_state.py`.

## Cost

All workers start from the same state of such a generator. A task raises if it goes through a set or a deque to which the driver has added
an object that cannot be sent.

## Review

An independent attack tried a pipeline, an unseeded model, a splitter, and pools of connections. A `RandomState` that the program gave as
`random_state` travelled too, so all workers drew the same splits. It stays behind again, unless the estimator also keeps it under another name.
The test is `agrees_with_one_process` in `tests/test_sent_state.py`.

Kept as a cost: a task raises if it takes from a deque of the driver's connections through a helper function. It used to find the deque empty.

## Still open

All workers draw the same numbers from the generator that fitting has left in a model.
`generator_of_a_fitted_model` in `tests/bugs/test_leftover_cases.py` is expected to fail.

## Outcome

Tried. A boosted model's generator arrived newly seeded in each worker. `generator_of_a_fitted_model` passed. But a task that goes on fitting a seeded model, with `warm_start=True` and `subsample=0.5`,
then predicted another value than one process does, with no error. That is right today, and needs the very state that the other program must not have. So it was undone.
