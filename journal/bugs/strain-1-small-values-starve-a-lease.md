# strain-1: many small values on a slow link cost a node its lease

## How it showed

A tester of slow links and full disks found it. 20,000 values of 900 bytes crossed a link of 4 Mbit/s, as a task's arguments, as a task's `get`, or as generators' items. Idle actors died, and the reading task started again without end.

## Cause

Values under 1 KiB travel in messages, so the lease's request or answer waited behind them, as in [squeeze-2](squeeze-2-actors-die-behind-their-calls.md).

## Fix

[Urgent messages](../liveness-and-backlogs.md) extend the lease past any backlog, even in the middle of one large message.

## Tests

`tests/references/test_small_values_on_slow_links.py`.

## Cost

Nothing beyond that of squeeze-2.
