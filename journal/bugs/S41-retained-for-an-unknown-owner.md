# S41: a result is retained for an hour for a task that no longer needs it

No value was wrong.

## How it showed

Simulator seed 79711 broke `NoLeftovers`. Two owners each had one result's entry left at the end, with no bytes in their stores.

## Cause

The head died before one driver had heard of another. The first one's tasks then stalled for want of the second's handle, and their results were dropped. Such a task goes to sleep if the owner has had a verdict, and an owner
that is not in the roster counts as one whose verdict is forgotten (`owner/stalling.rs`). This one had only never been known. A sleeping task asks the owners of its handles to retain them, which lasts for an hour, and nothing takes that back.

## Fix

An owner that is not in the roster counts as forgotten only if this node remembers forgetting it ([S42](S42-forgotten-node-that-is-back.md)), or if a head is in touch, and has been for 6 s since any outage.
Otherwise the task stays awake, as it does for any owner that has had no verdict, and looks again within 10 s.

## Tests

`a_stalled_task_that_is_dropped_leaves_nothing_with_an_owner_that_was_only_unknown`, in the simulator's `cases`, failed before and passes unchanged. So does seed 79711.

## Cost

Reasoned, not measured. If a node joined after a dead driver was forgotten, and has no head, a task that stalls there for that driver holds its handles until a head is back.

## Review

Kept, after reading only. With no head, the task holds its handles as it does for a known owner that has had no verdict. It is pending, so promise 3 does not cover them. It looks again within 10 s, and can then sleep if a head is back.
