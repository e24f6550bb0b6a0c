# S14: a freed name of a driver that was back from a verdict read as `OwnerLostError`

## How it showed

Simulator seeds 26259 and 51663, at 0ba92a8c. A task loaded the name of a result that had been freed, while its driver was silent, and returned the handle.
Long after the driver was back, a read of that handle said that its owner was dead. It should have raised `ObjectFreedError`.

## Cause

A driver that has had a verdict cannot tell why a result of before then is gone, so it refuses it as `Lapsed`, which reads as `OwnerLostError`. It says `StaleName` only if it has been told
that a handle was made from the name. The verdict dropped that message, and the loader's node repeated it only while it still had the loan.

Also, `pickle.loads` of any such name after the driver's return gave a handle that read as `OwnerLostError`. The simulator did not check that reason.

## Fix

A node keeps those names apart from its loans, for up to an hour, and tells the driver when it joins again (`borrows/loaded_names.rs`). A runner also tells the submitter
to which it returns such a handle, in case the runner is gone by then. A name that is refused as it is loaded always reads as freed.

The error is still `OwnerLostError` for as long as no node that knows of the name has reached the driver.

## Tests

In the simulator's `cases/silent_drivers.rs`: `a_freed_name_that_a_task_returned…`, `so_does_one_that_was_taken_out…` and `a_freed_name_is_refused_as_freed…`.
All three fail without the fix, and both seeds pass with it. The simulated client now checks the reason for a refusal. None was replaced.

## Cost

Reasoned: one small entry and up to three small messages for each name that is loaded while its driver is silent. No message has changed its encoding.

## Review

Somebody who did not write the fix tried to break it, and found no wrong error.

- **A live value that reads as freed.** On real processes, a driver was stopped past its verdict, and a task loaded and returned 19,000 freed names and 10 live ones. More were loaded as the
  driver came back, and afterwards, with one that only a borrower held. Every live name gave a value, and every freed one `ObjectFreedError`. The owner says `Lapsed` only of a result that it cannot list.
- **Forged `Unconfirmed` messages.** The simulator's `hostile` tests, which forge messages at random, pass. By reading: a relay sends only to the owner, which never relays, so none can loop.
- **Growth.** By reading: a name is kept once, and all of a driver's go an hour after the first, or when it joins. Their number has no cap, so a member that forges names can use memory,
  as it can with other messages. The table is not among a node's leftovers, so **no test checks that it empties**.
