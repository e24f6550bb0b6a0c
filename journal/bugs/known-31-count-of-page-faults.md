# known-31: a call missed a write to large state

## How it showed

An earlier review found it. Another process had written to the driver's memory.

## Cause

An unchanged count of page faults stood for the kernel's list of written pages. It leaves out other processes, and lags behind a native thread.

## Fix

The shortcut is deleted, so each check asks the kernel. `watches_that_share_pages`, which an earlier try broke, passes once it no longer gives the shortcut's deleted argument.

## Tests

`another_process_write`.

## Cost

[The earlier try](../unfinished-mends.md#page-watching) measured up to 18 µs more for a call beside large state.
