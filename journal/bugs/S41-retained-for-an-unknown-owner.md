# S41: a result is retained for an hour for a task that no longer needs it (open)

No value was wrong.

## How it showed

Simulator seed 79711 broke `NoLeftovers`. Two owners each had one result's entry left at the end, with no bytes in their stores.

## Cause

The head died before one driver had heard of another. The first one's tasks then stalled for want of the second's handle, and their results were dropped. Such a task goes to sleep if the owner has had a verdict, and an owner
that is not in the roster counts as one whose verdict is forgotten (`owner/stalling.rs`). This one had only never been known. A sleeping task asks the owners of its handles to retain them, which lasts for an hour, and nothing takes that back.

## What was tried

Nothing was built. A node cannot tell an owner that it has forgotten from one that it never knew. A task that wakes could withdraw its request, but that needs a new message, and a count of who has asked.

## Tests

`a_stalled_task_that_is_dropped_leaves_nothing_with_an_owner_that_was_only_unknown`, in the simulator's `cases`, is expected to panic. It first passes with the result held.
