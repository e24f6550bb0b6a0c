# clients-1: `map` gave every item of a part its first handle's value

## How it showed

A tester of batches and connectors found it. The handles were in a NumPy array.

## Cause

Such an array was sliced, while only lists were searched for handles.

## Fix

An array of objects is read into a list, and has a list's rules.

## Tests

`each_handle_in_an_array_of_objects` and `map_takes_the_items_that_the_built_in_takes`.

## Cost

None was measured, and none is expected.
