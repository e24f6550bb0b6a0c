# stacks-15: a pool lacks a keyword of Ray

## How it showed

A tester of older libraries and certificates found it. `Pool.apply` does not take Ray's keyword `kwargs`.

## Cause

The parameter has the standard library's name, `kwds`.

## Fix

`apply` and `apply_async` take `kwargs` too. `get`, `wait` and `cancel` still take their handles only by position, as the manual says.

## Tests

`in_for_rays_pool_takes_rays_keyword`.

## Cost

None is known.
