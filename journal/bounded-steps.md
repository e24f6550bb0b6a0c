# Bounding the work of each turn

## The problem

A job with 8 million results on one node ended normally. That node answered nobody for 29 s, was declared dead, and another job
lost its handles. A frozen driver of that size had its memory reclaimed after 53 s, against a promise of 30. A `get` of 20 million
results held up the program's other threads for 5.3 s, and dropping them for 4.8 s.

## Why it took 29 s

The first guess was a quadratic loop. There was none: 2 million took 5.3 s, so four times as many took 5.5 times as long. The store
freed the copies in the order of a hash table, which is a random order of addresses. Half way through, the free space was in millions
of ranges, and each free missed the cache in two large trees. The allocator alone, freeing extents of 1,040 bytes, one run each on busy cores:

| Extents | In the order of allocation | In a random order |
|---|---|---|
| 2 million | 0.33 s | 4.3 s |
| 8 million | 0.35 s | 31.5 s |

So order alone is worth about 90 times. Cutting the work into steps alone would have kept the node alive, but a frozen driver's memory
would still have come back late.

## Options

| Option | Outcome |
|---|---|
| Repeat heartbeats for longer than 20 s | Not built. Other jobs would still wait, and a loop that really spins would be found later. |
| Free on another thread | Not built. The core has no threads, and the allocator is shared with live jobs. |
| An event detaches a table or starts a cursor, and each poll takes 2,048 steps | Chosen. An owner already dropped results in this way, so `work.rs` extends that to the store, processes, holders, dead owners and reads. |
| The simulator charges time for work | Not enough by itself. A seed's tables are too small for any charge to show. |
| Count the entries that a call visits, and assert a bound | Chosen. The hasher counts, so a new loop of lookups is caught without anybody marking it. |

The count found five long steps beyond those that had been converted by reading: the growth of the table of loans, the audit's
skipping, `archive_again`, `on_stranded`, and a dead owner's search for stalled tasks. It does not see a plain scan of a hash table or a
`BTreeMap`, a copy of a vector, or a drop. It is behind the feature `meter`, which only the simulator turns on.

Two thirds of the seeds allow one or three steps a poll, so that events meet work that is half done.

- The lines of eviction are now exact. They used to keep stale entries, and clearing those was one step over the whole line.
- Orphans are dropped early enough to be gone at their deadline, allowing 1 µs for each.

## The GIL

Neither a long `get` nor the freeing of a list runs any bytecode, so no other thread ran. Releasing the GIL every 10 ms brought the
`get` to 0.76 s, but left the drop at 4.9 s, since other threads' calls then queued behind the releases. The thread that drops now
waits for the node when that is behind, and its turns are 6 ms. Those two together gave 0.10 s. Turns must be longer than 5 ms,
since each release restarts the wait after which another thread asks for the GIL.

## Results

`acceptance/large_tables.py`, one run each on four cores of a busy machine, built without link-time optimisation. The earlier figures
are from eight cores, with it.

| Case | Before | After |
|---|---|---|
| A job with 8 million results ends: the slowest other call | 29 s, and a verdict | 0.01 s, and none |
| Its driver is frozen: memory back, and the slowest other call | 53 s, 27 s | 28 s, 0.01 s |
| `get` of 20 million: the slowest other call | 5.3 s | 0.76 s and 0.80 s, in two runs |
| Dropping them | 4.8 s | 0.10 s |

What the ordered tables cost in tasks a second and in memory was not measured.

## What is still one step

Three scans that repeated were bounded later. A full store now keeps its second copies in an index, the review of mirrors takes one at each step,
and a silent lender has only its unanswered loans visited. None of those has a test with a large table, and the index's cost was not measured.

A second pass bounded these. Each has a case in `large_tables/nested.rs` or `large_tables/silences.rs`.

| Step | Now | Why this way |
|---|---|---|
| An order to cancel a task's children | One child a step, the youngest first | The oldest first would free CPUs for children that are about to be cancelled. |
| A sweep that names attempts | A cursor over the ended parents. The answer waits for it. | An index by ancestor would not help, since all of them may match. |
| Suspending and resuming a worker's table | Passes with a cursor | This had been left, since waking in steps could start a task that holds nothing. The table now stays suspended until all are awake. |
| A lender's death or return | A new epoch, which each loan enters when it is next used. A cursor asks for them again. | Only unanswered loans can have a waiter, and those are dealt with at once. |
| A node that returns while its copies are being gone through | The news, and that node's messages, wait until that is done | It looks like a slow network, which every part already allows for. Replaying the messages at once was itself a long step. |
| The search for what only silent nodes hold | One hold a step | It frees nothing, so a count that goes stale costs only time. |
| A returning driver retains all that it had lent | One result a step | Nobody had listed it. The new case found it. |

Three are left, and the guarantees list them. A lease's answer names each attempt that lags. One figure for all of them would have to be the worst,
and would end the leases of unrelated tasks. The head has no table that grows with results.

## Tests

None was removed. `crates/sim/tests/large_tables` is new.

- The test of hostile messages takes its plans from seeds, and so came to run at one step a poll. Seed 47 then needed 262,145 polls in a
  row for a forged call, and did finish, but the limit is 10,000. The test now fixes the pace at a real node's, which is what it had before.
- The seeds in `cases/seeds.rs` that were picked for what happens in them are replayed at a real node's pace too.
- [R194](bugs/R194-stalled-task-that-spins.md) is fixed, and its test no longer expects a panic.

## The `del` of a long list

The thread that dropped a list waited for the node, so `del` took as long as the freeing: 11 to 22 s for ten million results. A release may come late with no harm.
So once 512 have come in a row, the rest go to a queue of their own (`crates/node/src/driver.rs`). The node takes 2,048 of those in a turn, and never before a request that was sent earlier.

With `many_results.py --per-task 50`, on four shared cores of a busy machine and a build without LTO, `del` took 0.84 s for 2.5 million results and 1.95 s for ten million. Other threads' calls took 0.01 s at most meanwhile.

The freeing itself is no cheaper, and the goal of a tenth was missed. The 2.5 million were reclaimed after 12.4 s, which would break promise 3 at ten million on those cores.
The run of ten million gave no figure for that, since `tenure status` listed no nodes at its end. The cause was not found.
A result costs the owner's loop about 1.4 µs and its store about as much. The owner's profile is flat, and is mostly lookups in tables and the allocator, so a tenth needs results to be freed a page at a time.
