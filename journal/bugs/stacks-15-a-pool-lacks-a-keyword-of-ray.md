# stacks-15: a pool lacks a keyword of Ray

## How it showed

A tester of older libraries and certificates found it. `Pool.apply` does not take Ray's keyword `kwargs`.

## Cause

The parameter has the standard library's name, `kwds`.

## Fix

None has been built yet.

## Tests

`in_for_rays_pool_takes_rays_keyword`.
