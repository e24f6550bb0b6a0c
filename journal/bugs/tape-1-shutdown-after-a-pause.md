# tape-1: an `Executor`'s `shutdown` hangs for ever after its driver was paused

A tester of the clients and connectors found it at 1acf5991. Its kind is: hang.

## How it showed

The driver is paused for 12 s, as by Ctrl-Z, while a call or the initializer reads one of the driver's handles. That handle is in a global of the script or in `initargs`.

Every call gives the right value once the driver is back. `shutdown`, or the end of the `with` block, then does not return. It was watched for 40 s, and by the code it never would.

It breaks R1 and C4 (a driver that is silent for under 19 s loses nothing).

## Cause

The worker that was shown the provisional error keeps its entry in `doubts`, which only a verdict removes. It is `Suspended` and gets no assignment, so it never declines. `retire_dismissed` in `runner/lives.rs` passes over a suspended worker that has doubts and has not declined, and the sweep of surplus workers spares one that owns or borrows anything. So `IsGroupGone` is never answered. `shutdown` waits only for nodes on which a call has ended, so with several nodes it can escape.

## Fix

None yet.

## Test

`test_shutdown_returns_after_the_driver_was_paused` in `tests/connectors/test_pools_in_a_silence.py`. The control, which passes, has a pause of 3 s.
