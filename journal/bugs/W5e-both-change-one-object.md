# W5e: a worker stopped following an object once it had changed it too

## How it showed

The caller sets `MODEL.rate` before each call, and one call caches a table in `MODEL`. The rates came back as 0, 1, 1, 1. The standard pool gives 0, 0, 0, 0, and one process 0, 1, 2, 3.

## Cause

Calls follow the caller's changes until their worker has made its own, and then the worker's object stood.

## Fix

It stands only if it began as the first version that the pool sent, which is what a fork would have. Otherwise the call raises `RuntimeError`, which says to pass the object as an argument.

## Tests

`raises_rather_than_see_only_some` in `tests/test_pools.py`. It replaces the expected failure, which allowed no error.

## Cost

A program in which the caller and the calls both keep changing one global object, such as a cache or a generator, may now raise, if a worker joins after the caller's first change.

## Review

It raised for harmless caches and counters. See W92.
