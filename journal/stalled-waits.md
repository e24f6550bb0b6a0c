# A stalled task is never ready

A task stalls when its input's owner is silent, or when no worker can start. Reads of its result then raise a provisional error, though it may still run.
`wait` returned such a task as ready (tally-9). So a driver could go on to its next step, and the task ran afterwards. A worker's `wait` could instead block for an hour (seeds 49322 and 98187, and 42270 with `--doubts`).

## The rule

`Failure::holds_up` says which failures leave a result unready. A `wait` that cannot be met without such a result raises its error after 8 s, as `get` does. A shorter timeout just returns.
`as_completed` raises only when all that are left are stalled. The driver's own period of grace in `wait` is deleted.

A task that catches the error has computed with a fallback, so its outcome is discarded like that of a failed `get`. That was missed at first, and seeds 43000543 and 43001054 with `--generators` spun.

Two more faults came to light. `wait(fetch_local=False)` returned a stalled task at once, in tasks too. And the binding remembered a stalled answer as final.

The simulator's `oracle/waits.rs` now checks that no task starts after a `wait` has returned it.

## A silent owner's own handle

This was seeds-3. A handle whose own owner was silent was still returned as failed, though its task could run once that owner was back.
The first attempt treated it as unready whatever had become of the owner, and the acceptance test `wait_then_read` requires a dead owner's handle to be returned.
But in each of its scenarios the owner is certainly dead: it is a worker with a verdict, or a driver whose process is plainly gone. So the rule is now that of code with state, `may_pass`.

That owner has already been silent for as long as a `get` allows, so the `wait` raises after 250 ms and not 8 s, or as its timeout ends.
Polls were spared at first, since `acceptance/chaos_client.py` catches nothing there. But a loop of them then never ended, against promise 4, and that client polls only its own handles.

A loop of short waits still never hears that a *task* has stalled (seeds-51).

## Tests that changed

| Test | Change |
|---|---|
| The chain in `test_lost_work.py` | It waited for a stalled task to be returned. It now asserts that a poll does not return it. |
| `reader_ends_once` in `test_fallbacks_around_calls.py` | Its `wait` may now raise `OwnerLostError`. |
| `…kept_input_is_back_from_a_pause_of_a_minute` | It spent the pause in a `wait`, which now raises. It sleeps for the whole minute, and then requires that a poll does not return the task. |
| tally-9's case there | It is no longer expected to fail. |
