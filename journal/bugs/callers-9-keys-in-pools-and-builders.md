# callers-9: a key of a module's table missed it in joblib, Dask and a builder

## How it showed

A second tester of batches and connectors found it. The key equals only itself, and the lookup gave its default.

## Cause

Those pools made no check, and that of a `put` did not follow handles inside values.

## Fix

They make the check, and it follows those handles.

## Tests

`a_key_in_a_module_is_found_or_refused`.

## Cost

None was measured, and none is expected.
