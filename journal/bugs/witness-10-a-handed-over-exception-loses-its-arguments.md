# witness-10: a handed-over exception loses its arguments

## How it showed

A tester of the core under faults found it. A handed-over task has raised an exception with a handle inside. Once its first owner has died, the exception arrives without its arguments and attributes.

## Cause

`owner/results/inherited.rs` copies no exception that has handles inside.

## Fix

None has been built yet.

## Tests

`keeps_an_exception_that_has_a_handle`.
