# Arguments are lineage too

**The problem.** An argument over 64 KiB is an unnamed `put`, which its task's recipe retains. The lineage budget counted
only the recipes, at about 300 bytes each. So 12,000 calls of 128 KiB under one held total of 2 KiB never came near it,
and left 1,502 MiB on the driver's disk. Dropped `put`s did the same, and a new closure for each call did it in memory.

## The choice

The existing cut frees them: keep the small result, and all that only it descends from goes. What was missing was when.

- **Whether to cut** depends on an exact total of the kept values that nothing holds (`owner/results/retained.rs`). Its
  budget is 32 MiB, or an eighth of the store if that is less, so that a small disk is never needed for it.
- **What to cut** depends on an estimate for each result, of its share of the kept values behind it. A result is cut if
  that is at least twice its own size. If equal size were enough, a value that was cut would justify cutting its successor.
- A closure's code counts as part of the recipe of its first call, and so falls under the old budget.

Two simpler rules were rejected without being built. Adding arguments to the recipes' weight would cut the first results
of every job that shares a large `put`, though that is still held and nothing would be freed. Counting only the inputs that
are already dropped when a task ends would miss a `put` that is dropped a moment later.

## The numbers

That job, on one machine, with the driver's folder on a file system of its own. Disk in use 6 s after the last call:

| | Store | Disk | Left on disk |
|---|---|---|---|
| Before | 100 MiB | 2 GiB | 1,502 MiB |
| After | 100 MiB | 2 GiB | 4 MiB |
| After | 64 MiB | 16 MiB | 3 MiB |

## What it does not do

- A history whose values are less than twice the result's size stays, since a cut would save little or nothing.
- A weight is split among the tasks that retain it at that moment. If every step of a chain has another pending reader,
  the weight stops growing, and a state that is larger than one step's arguments may never be cut.
- The arguments of tasks that have not finished are held, not retained. A driver that submits far ahead needs room for them.
