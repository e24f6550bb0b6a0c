# callers-13: a builder was refused for importing QuantLib

## How it showed

A second tester of batches and connectors found it. The error said that it had changed a library's settings.

## Cause

The default date is among the options as soon as the library is imported.

## Fix

Only the options that somebody has chosen are compared.

## Tests

`the_first_to_import_quantlib`.

## Cost

None was measured, and none is expected.
