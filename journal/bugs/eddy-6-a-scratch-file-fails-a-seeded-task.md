# eddy-6: a seeded task with a scratch file or a child raises at an import

## How it showed

A tester of pools and refusals found it. A task seeds NumPy, uses a temporary file or a child that only computes, and then imports one of the job's modules inside its function. It raises `StateError` in a worker that has already run that function.

It is a regression of d7e1eb41, whose page records this cost in general: 1ee611c8 gave the right values. `Pool.map` raises too. The module was `STEP = 1`, which reads no generator. A task that waits for a child and then bumps what a cache reads also raises now.

## Cause

A temporary file that has gone, and any child, count as effects. The import is refused because of the seed, whether or not it drew a number.

## Fix

None yet.

## Test

`leaves_nothing_behind_may_import_a_module`, which is expected to fail. Its control passes.
