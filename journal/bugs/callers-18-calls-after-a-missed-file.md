# callers-18: a pool's later calls failed for a file that one call had missed

## How it showed

A second tester of batches and connectors found it. Even `abs(-1)` raised.

## Cause

All of a pool's calls have one loaded function, which remembered the file.

## Fix

That of [callers-7](callers-7-fallback-that-was-kept.md). The later calls of a pool with one worker still fail.

## Tests

`a_file_that_another_function_missed`.

## Cost

None was measured, and none is expected.
