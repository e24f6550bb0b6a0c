# pricer-15: a private attribute is refused

## How it showed

A tester of pricing code found it. A module's model of pydantic has a `PrivateAttr`, and the driver makes an instance. Tasks raise `StateError`.

## Cause

pydantic fills a field of the private attribute on its first use, and tenure takes that for a change of the module.

## Fix

None has been built yet.

## Tests

`of_pydantic_may_have_a_private_attribute`.
