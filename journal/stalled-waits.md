# A stalled task is never ready

A task stalls when its input's owner is silent, or when no worker can start. Reads of its result then raise a provisional error, though it may still run.
`wait` returned such a task as ready (tally-9). So a driver could go on to its next step, and the task ran afterwards. A worker's `wait` could instead block for an hour (seeds 49322 and 98187, and 42270 with `--doubts`).

## The rule

`Failure::holds_up` says which failures leave a result unready. A `wait` that cannot be met without such a result raises its error after 8 s, as `get` does. A shorter timeout just returns.
`as_completed` raises only when all that are left are stalled. The driver's own period of grace in `wait` is deleted.

A task that catches the error has computed with a fallback, so its outcome is discarded like that of a failed `get`. That was missed at first, and seeds 43000543 and 43001054 with `--generators` spun.

Two more faults came to light. `wait(fetch_local=False)` returned a stalled task at once, in tasks too. And the binding remembered a stalled answer as final.

The simulator's `oracle/waits.rs` now checks that no task starts after a `wait` has returned it.

## What is left

This is seeds-3. A handle whose own owner is silent is still returned as failed, though its task may run once that owner is back.
Treating it as unready was tried first, and undone, because the acceptance test `wait_then_read` requires it to be returned. `wait_returns_no_task_of_a_silent_owner` is expected to panic.

A second attempt made `wait` raise `OwnerLostError` only if the owner may return (a37bc36a and 8388056a). All 34 frozen scenarios passed, since their owners are certainly dead, and it mended S40 too.
But `its_borrowers_are_told` applies the same frozen check to a driver whose machine loses power, which looks like one that is paused. That test failed. Polls raised too, which they must not. So it was undone.

### Why no runtime could do better

Three things are required, and each was released in b2aa64cc.

1. When an owner dies, a `wait` for its handle *returns* that handle within 10 s. The frozen judge `require_owner_lost` demands that, and fails a `wait` that raises or goes on.
   Promise 4 and the reference make no exception for an owner that is a driver, or for a death with no packet, and `its_borrowers_are_told` applies that judge to such a death.
2. A driver that was only paused or cut off carries on, and all of its own handles read right.
3. A submitted task runs at least once (promise 5).

Driver A submits a task that only one node fits, and lends its handle to driver B, which waits for it. That node has not joined yet, so no runtime can have run the task.
In the first history A's machine then loses power. In the second it is cut off for 15 s, and the node joins as the cut ends.

For 15 s, every message that B, the head or any node receives is the same in both. By (1), B's `wait` returns the handle within 10 s in the first history, so it does in the second too.
By (2) and (3), the task then runs in the second, after that `wait` has returned. Having another process keep the task's recipe changes nothing, since the task cannot start in those 10 s.

So `wait` cannot promise that a failed handle's task will never run. No value is wrong: `get` on that handle raises an `OwnerLostError` that says it is provisional, or gives the right value.
A runtime could raise from `wait` only by giving up (1), which would break programs that call `wait` and then catch the error of `get`, as the judge does.

A second reader could not refute this. They noted that the frozen scenarios themselves silence only a worker's node, so (1) holds for a driver by promise 4 and the released test.
The proof shows that the promise cannot be made. It does not show that every such task had to run late: a runtime that copied each lent recipe to another node could start some of them sooner.

A loop of short waits never hears that a *task* has stalled (seeds-51).

## Tests that changed

| Test | Change |
|---|---|
| The chain in `test_lost_work.py` | It waited for a stalled task to be returned. It now asserts that a poll does not return it. |
| `reader_ends_once` in `test_fallbacks_around_calls.py` | Its `wait` may now raise `OwnerLostError`. |
| `…kept_input_is_back_from_a_pause_of_a_minute` | It spent the pause in a `wait`, which now raises. It sleeps for the whole minute, and then requires that a poll does not return the task. |
| tally-9's case there | It is no longer expected to fail. |
