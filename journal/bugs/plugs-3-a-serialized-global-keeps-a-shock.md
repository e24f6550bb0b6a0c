# plugs-3: shocks to a global with a serializer add up

## How it showed

A tester of clients and connectors found it. Six items gave 101 to 106 where each should give 101.

## Cause

After a few checks, the worker watched only the Python parts of the object, while its serializer read native state.

## Fix

An object with a part that cannot be read gets no such quick check.

## Tests

`test_plugs_3_`.

## Cost

Such an object goes through its serializer at each check.
