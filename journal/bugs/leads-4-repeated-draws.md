# leads-4: 40 tasks made 10 distinct draws

## How it showed

A tester who followed old leads found it. It is [known-24](known-24-seeded-generators.md), on real processes.

## Cause

See that page.

## Fix

See that page.

## Tests

`draws_of_a_modules_seeded`.

## Cost

See that page.
