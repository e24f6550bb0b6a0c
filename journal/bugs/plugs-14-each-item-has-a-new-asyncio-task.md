# plugs-14 and reports-7: each item has a new asyncio task

## How it showed

A tester of pools and connectors found it. An `asyncio.timeout` or a `TaskGroup` around an async generator's yields has no effect after the first item.

## Cause

Each item is made in a new task of `asyncio`, so the limit cancels one that has ended.

## Fix

One task of `asyncio` runs the whole generator, and waits between items. A cancellation that comes during that wait is kept for the generator's next `await`.

## Tests

`plugs_14_`.

## Cost

None is known.
