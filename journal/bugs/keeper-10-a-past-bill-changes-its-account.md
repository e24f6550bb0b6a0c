# keeper-10: a past hour's bill moves to another account

## How it showed

A tester of the operator's tools found it. `[accounts.default]` was added to the policy, and a running job's whole bill moved from `ada` to `default`.

## Cause

Each report named the account by the present policy, and replaced the last.

## Fix

The first description of a job stands, and the account in the history overrides it.

## Tests

`gains_a_default`.

## Cost

A job that runs through such a change is billed to its first account to its end.
