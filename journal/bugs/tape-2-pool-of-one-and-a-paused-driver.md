# tape-2: a driver's pause of 12 s breaks an `Executor(1)`

A tester of the clients and connectors found it at 1acf5991. Its kind is: lost data (the worker's state), with an error.

## How it showed

The driver is paused for 12 s while a call of an `Executor(1)`, other than the first, reads one of the driver's handles.

The call raises `BrokenProcessPool`, which says that the only worker was lost, though no process or node has died. All that the earlier calls left in that worker is gone.

It breaks C4, C8 (a provisional error fails no task for good), R1 and E3.

## Cause

The worker is shown a provisional error after 8 s, so its attempt is void and it gets no more work. The call runs again in a fresh worker, which refuses it in `only_worker.taking`. An actor's read waits in this case, and the read of a pool's only worker does not. This differs from known-73, in which one future fails with the provisional error itself. The known witness-9 has the same first step, in a generator and in a task that uses a `Queue`.

## Fix

None yet.

## Test

`test_a_pool_of_one_outlasts_its_drivers_pause` in `tests/connectors/test_pools_in_a_silence.py`. The control, which passes, has a pause of 3 s.
