# relaunch-9: a library's own set has a name computed again

Found by a tester of version 2 of saved runs. It is lost data (model-labelled). The release does not have it.

## How it showed

A name whose value has a list was computed again if it mentioned a pydantic model or a `TypedDict`. The first launch gave no warning, and the second advised a sorted list to a program that has no set.

## Cause

The order of `__pydantic_fields_set__` and of `__required_keys__` counts as an input.

## Fix

The order of the sets that pydantic and `TypedDict` keep for themselves does not count.

## Test

See `pydantic_model` and `typed_dict` in `tests/resuming/test_sound_relaunches.py`.
