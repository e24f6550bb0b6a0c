# pyside-4: a task had another schema than its caller's engine

## How it showed

A reviewer who looked for known causes in other places found it. An engine was replaced by one with the same URL and another `schema_translate_map`.

## Cause

An engine counted as its URL alone, and that without its password.

## Fix

See [values-1](values-1-objects-of-sqlalchemy.md). The same search added the options of Numba's functions, the folders of joblib's caches, and the argument types and callbacks of `ctypes`.

## Tests

`the_schema_of_its_callers_engine` and `another_argument_is_a_difference`.

## Cost

None was measured, and none is expected.
