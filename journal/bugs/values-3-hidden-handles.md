# values-3: a `put` value had old globals if its handle was in a frame or a lambda

## How it showed

A tester of values and state found it. Its method read the rate of the `put`.

## Cause

Handles were found by a search that entered neither.

## Fix

The pickler lists them. See [the manifest](../the-manifest.md).

## Tests

`wherever_its_handle_is` and `a_handle_that_a_task_has_returned`.

## Cost

Every call now fills a manifest, which takes about a microsecond by estimate.
