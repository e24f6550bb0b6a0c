# S44: a task waits for its isolation on an idle node

No value was wrong.

## How it showed

Simulator seed 9311 broke `NoStarvation`, alone of seeds 0 to 9,999. A task had been ready for 27 s while its node had room. The seed had passed before [S33](S33-horizon-before-a-drivers-grace-period.md) changed the timing of odd seeds
and four excuses were narrowed. Which of those exposed it was not found.

## Cause

The task was to run in isolation. Its first attempt on that node was handed back after 14 s, and each of its later ones after 2 s.
After an isolation that could not begin, a node gives its other tasks as long to run (`runner/isolation.rs`). A task that was blocked counted as such work, even if it waited for this very result. The wait ended with that turn.

## Fix

A task that has been blocked for 2 s no longer counts as other work, if the isolated attempt fits beside it. One that holds what the attempt needs still gets its turn.

## Tests

`an_isolation_begins_once_the_only_other_task_is_blocked`, in the simulator's `cases`, failed before and passes unchanged. So does seed 9311.

## Cost

Reasoned, not measured. A task that is blocked for 2 s can lose the rest of its turn. What it submits to that node later then waits for the isolation.

## Review

Kept, after reading only. The isolated attempt still starts only once every other task has settled, so blame is as before. A queued or running task still gets its turn.
