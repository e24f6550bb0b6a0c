# stacks-10: older pydantic is refused

## How it showed

A tester of older libraries and certificates found it. With pydantic 1.10, a model of the script cannot be sent, and `schema()` in the driver makes tasks raise `StateError`. With 2.5, a task's `ValidationError` loses its class.

## Cause

Version 1 is compiled, and its cache of schemas is not known as a cache. The error of version 2.5 seems to become a plain `TaskError`.

## Fix

None has been built yet.

## Tests

`may_define_a_model_of_pydantic`, with older libraries.
