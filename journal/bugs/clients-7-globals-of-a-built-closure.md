# clients-7: a closure that a builder returned raised `NameError`

## How it showed

A tester of batches and connectors found it. It read a global of the script.

## Cause

That of [clients-6](clients-6-globals-of-an-item.md).

## Fix

A built object keeps the globals that its build has loaded.

## Tests

`a_closure_that_a_builder_returns`.

## Cost

None was measured, and none is expected.
