# S44: a task waits for its isolation on an idle node (open)

No value was wrong.

## How it showed

Simulator seed 9311 broke `NoStarvation`, alone of seeds 0 to 9,999. A task had been ready for 27 s while its node had room. The seed had passed before [S33](S33-horizon-before-a-drivers-grace-period.md) changed the timing of odd seeds
and four excuses were narrowed. Which of those exposed it was not found.

## Cause

The task was to run in isolation. Its first attempt on that node was handed back after 14 s, and each of its later ones after 2 s.
After an isolation that could not begin, a node gives its other tasks as long to run (`runner/isolation.rs`). A task that is blocked counts as such work, even if it waits for this very result. The wait ends with that turn.

## What was tried

Nothing was built.

## Tests

`an_isolation_begins_once_the_only_other_task_is_blocked`, in the simulator's `cases`, is expected to panic. It first passes with a reader that blocks before the isolation is given up.
