# clients-4: a per-worker object had the globals of another call

## How it showed

A tester of batches and connectors found it. Its methods saw a later call's rate, or a bump that had been undone.

## Cause

A cached object was given out with no load, so its class and globals stayed as the last pickle had left them.

## Fix

They are saved after the build, and put back for each task that is given the object.

## Tests

`per_worker_object_does_not_get_the_globals` and `per_worker_object_does_not_keep_a_bump`.

## Cost

Each such task compares the attributes of those classes. It was not timed.
