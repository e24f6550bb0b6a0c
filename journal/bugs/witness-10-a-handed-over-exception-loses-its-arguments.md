# witness-10: a handed-over exception loses its arguments

## How it showed

A tester of the core under faults found it. A handed-over task had raised an exception with a handle inside. Once its first owner had died, the exception arrived without its arguments and attributes.

## Cause

A twin inherited its original's failure as a task inherits a borrowed input's, and `owner/results/inherited.rs` copies no exception that has handles inside.

## Fix

The exception is handed over like a `put`, and so are the handles inside it. Twins that fail with the same exception share one twin of it.

The simulator caught a mistake in the first version, in 27 of 1,230 seeds. A node refused a failure whose exception had a twin's number.

## Tests

`keeps_an_exception_that_has_a_handle`.

## Cost

A twin that fails with a large exception takes one more round trip to its lender.
