# S44: a task waits for its isolation on an idle node (open)

No value was wrong.

## How it showed

Simulator seed 9311 broke `NoStarvation`, alone of seeds 0 to 9,999. A task had been ready for 27 s while its node had room. The seed had passed before [S33](S33-horizon-before-a-drivers-grace-period.md) changed the timing of odd seeds
and four excuses were narrowed. Which of those exposed it was not found.

## Cause

The task was to run in isolation. Its first attempt on that node was handed back after 14 s, and each of its later ones after 2 s. That much is in the trace.
After an isolation that could not begin, a node gives its other tasks as long to run (`runner/isolation.rs`). Probably a task that was blocked, here on this very result, counts as such work.

## What was tried

Nothing was built.

## Tests

It has no scripted case yet. `tenure-sim replay 9311` shows it, until a change to the core changes that seed.
