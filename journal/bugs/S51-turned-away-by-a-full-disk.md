# S51: a task that a full node had just turned away counted as starved (open)

No value was wrong.

## How it showed

Simulator seed 214831 broke `NoStarvation` at 47f405f0: a task had been ready for 6 s while a node had room. The seed passes now, with or without the fix to K96. The script below still fails.

## Cause

The task's node had a full store and a failing disk, and took 5.9 s to refuse room for an input. `TaskAwaitsDisk` allows that wait. The submitter sent the task to another node at once,
and the check came before it had started there. It asked only whether the new node's disk was busy. [K35](K35-handed-back-as-a-cut-heals.md) is the same after a cut.

## What was tried

It was traced and scripted. No fix was built.

One is left to try: a node could hand a task back before 5 s, while its disk has yet to answer. But that would also move tasks off a disk that is only slow.
The oracle could look at the node that a task has just left, but that change was undone for K35, since it passes runs that fail now.

## Tests

`a_task_that_is_turned_away_by_a_slow_full_disk_has_not_starved`, in the simulator's `cases`, has 600 timings, and is expected to panic. They first pass with a faster disk.
It had 50 of them until the fix to [R106](R106-one-store-takes-all.md) moved the failing moments out of that range.
