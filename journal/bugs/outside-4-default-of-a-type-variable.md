# outside-4: a type variable lost its default

## How it showed

A tester of later Pythons found it. From Python 3.13, pydantic left a price as text.

## Cause

Cloudpickle does not send the default.

## Fix

It is sent. The tester also saw a function lose its `__type_params__`, which has no test and is not mended.

## Tests

`keeps_its_default`.

## Cost

None was measured, and none is expected.
