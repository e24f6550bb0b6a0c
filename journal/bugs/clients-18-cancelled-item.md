# clients-18: an item's cancellation failed its whole part

## How it showed

A tester of batches and connectors found it. The item raised `asyncio.CancelledError`, or `GetTimeoutError`.

## Cause

Only an `Exception` counted as an item's own, and a timeout always goes to the runtime.

## Fix

A cancellation now fails only its item. **A timeout still fails the part.** The runtime retires that worker, which may have half filled a table, so the later items would need another.

## Tests

`times_out_in_its_own_read` and `before_a_cancelled_call`.

## Cost

None was measured, and none is expected.

**Second pass.** A timeout now fails only its item too. The rest of the part goes to child tasks in other workers, so every batch with longer parts stores its function's pickle.

**Its test.** `after_a_read_that_timed_out`.
