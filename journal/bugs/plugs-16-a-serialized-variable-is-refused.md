# plugs-16: a module's variable with a serializer cannot be compared

## How it showed

A tester of clients and connectors found it. Every task raised `StateError`, even after `tenure.send`. reports-13 is the same.

## Cause

The comparison read SWIG's pointer beside the serializer's value.

## Fix

A registered reducer stands for the attributes that cannot be read.

## Tests

`test_plugs_16_` and `a_modules_variable_can_be_sent_with_a_serializer`.

## Cost

None was seen.
