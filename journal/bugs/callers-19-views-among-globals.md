# callers-19: globals that were views of each other were parted in joblib, Dask and builders

## How it showed

A second tester of batches and connectors found it. A write to an array or a dict did not show in its view.

## Cause

Only the picklers of functions and of an Executor's variables kept views.

## Fix

Every pickler notes the globals that it sends, and keeps the views among those. A builder still gets a copy of an object that the script has imported from a module.

## Tests

`globals_that_are_views_of_each_other`.

## Cost

None was measured, and none is expected.
