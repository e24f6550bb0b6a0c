# L6: a name that was loaded while its owner seemed dead was lost for ever

## How it showed

`pickle.loads` of a handle, while its driver was paused for 9 s, gave a handle that raised `OwnerLostError` even after the driver was back.
So did a load by a reader that had been cut off, and was only then catching up with an old verdict.

## Cause

A name has no cover, so its load waits for the owner to list the node. When the owner seemed dead, the wait ended by dropping the hold and
making a dead handle. Nothing ever asked again.

## Fix

The wait still ends, but the hold stays, and the owner lists it when it is back like any other.

The result may have been freed by then, and the handle may already be in a task's arguments or in a value. A worker that is refused a
handle is killed, since that normally means a gap in the holding protocol, so such a task would have failed. The loading node therefore
tells the owner that the hold is `Unconfirmed`, also by way of each node that runs such a task. If the result has gone, the owner refuses it from then on as a `StaleName`. That kills no
worker and fails no task that only carries the handle, and a read raises `ObjectFreedError`, as for any name that is loaded too late.

A task that needs the value during the silence waits for the owner, by the fix for L4.

The exemption `NameOfOwnerThatSeemedDead` is gone. The oracle now treats such a handle as a full reference if the result was still held
when its owner heard of it.

## Tests

- `tests/bugs`: `loaded_while_its_driver_is_paused`, `missed_its_owners_absence`.
- `test_handles.py`: `a_freed_name_that_is_loaded_while_its_owner_seems_dead_fails_no_carrier`. The simulator's `a_task_that_carries_a_freed_name`.
- Replaced, since each required the handle to be dead:
  - `test_handles.py`'s `…seems_dead_stays_lost_and_fails_no_carrier`, by `…seems_dead_reads_right_and_fails_no_carrier`.
  - `a_name_is_refused_during_its_owners_grace_period`, by `a_name_keeps_its_hold_through_its_owners_silence`.
  - `a_name_that_is_loaded_while_its_driver_seems_dead_gives_no_handle_to_be_freed`, by `a_name_that_is_freed_before_its_silent_driver_hears_of_it_reads_as_freed`,
    with the same script. Its planted bug was the new behaviour, and is now one that omits `Unconfirmed`.

## Independent review

Somebody who did not write it found the replaced tests as strict, and loaded names late and inside tasks on real processes, with no failure. One thing
is left: the oracle takes a name for unconfirmed until its owner gets a later `Hold` from that node. If none follows, it does not check that
result's later holders. That is now so only on the nodes that the name may have reached.

## Cost

Reasoned. A worker that comes by a stale name in some other way, and whose request reaches the owner ahead of `Unconfirmed`, is killed, and its task runs again with no retry used.
The owner remembers eight bytes for each stale name. Protocol: the message `Unconfirmed`, and the refusal `StaleName`.
