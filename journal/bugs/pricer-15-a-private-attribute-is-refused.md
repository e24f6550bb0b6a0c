# pricer-15: a private attribute is refused

## How it showed

A tester of pricing code found it. A module's model of pydantic had a `PrivateAttr`. Tasks raised `StateError` once the driver had made an instance.

## Cause

pydantic fills an attribute of that declaration on first use.

## Fix

The attribute is listed among those that merely using an object adds.

## Tests

`test_15_` in `test_pricing_code.py`.

## Cost

None was seen.
