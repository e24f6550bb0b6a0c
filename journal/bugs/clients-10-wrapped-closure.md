# clients-10: the calls of `Executor.map` shared a closure

## How it showed

A tester of batches and connectors found it. It was under `functools.wraps`.

## Cause

A closure was recognized by its name, which `wraps` replaces.

## Fix

Any function that is pickled by value, and has a closure, defaults or attributes, is loaded for each call.

## Tests

`its_own_copy_of_a_wrapped_closure`.

## Cost

None was measured, and none is expected.
