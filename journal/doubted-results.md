# Doubted results: a second copy for what may not repeat

A result used to rely on its recipe unless it reached another owner's handle. Now it does so only if nothing casts doubt on its
rebuild. [The worker](trusted-results.md) judges the value, and its task's use of the runtime. This page has the owner's half,
which is in `crates/core/src/owner/`: `doubted.rs`, `precautions.rs` and `results/doubted.rs`.

## What the owner adds

- **Down from inputs.** A verified task is doubted if a handle that it was given is, or leads to, a result with `verify=False` that
  could be rebuilt ([R9](bugs/R9-unverified-inputs.md)).
- **Up from children.** A worker is doubted for the rest of its life once a child of its has had `verify=False` or a time limit,
  has been doubted, has returned handles, or has loaded a pickled handle ([R2](bugs/R2-names-that-a-child-loaded.md)).

If one output of a task is doubted, all are. An output under 1 KiB needs nothing, since its owner has always kept it.

## The second copy

A doubted result is ready only once its owner's node has a copy. It keeps its recipe, and a rebuild is still compared.

**A held result has two copies that no store drops**: the runner's, and a *second* on the owner's node. The owner records which node has the second, and `review` in
`precautions.rs` asks for a new one whenever there is none. If the runner is lost, the owner's copy takes its place, and is then enough.

If the owner has no room, another node takes the second copy, and the driver is warned once. A node with no room declines. If none takes one within 3 s,
plus 0.1 s for each MB, the result is ready with one copy and its recipe, and the owner goes on trying. A download that breaks is tried again.
The task runs again only if its runner is out of reach before anybody has seen the value.

A node that drains, or whose memory and disk are full (`store/crowding.rs`), tells the owner, and keeps its second copy until another node has taken one.
If eight nodes decline, or there is no other, the owner asks the first copy's node whether it still has it, and frees the second only on its word.
So the owner's own `put` and `get` come first, unless that would take the last copy in reach.

Steps of a chain do not wait for this, and do not run again for it ([R22](bugs/R22-chains-that-ran-again.md)).

## After the last hold

- If only doubted tasks have read the value, it is freed. So a chain keeps its end, and its recipes.
- If a plain result's recipe needs it, the owner keeps it like a dropped `put`, with [its own recipe as a last resort](bugs/R123-damaged-input-that-had-a-recipe.md). Beyond a quarter of the
  store, that happens only once it is on disk.

Such a value is never evicted. So a plain result is doubted in place of its doubted inputs, which are then freed, if it is at most half their size,
or if the dropped values that its owner keeps exceed their budget: an eighth of the store, or a quarter of the lineage budget if that is less.
Its second copy can be moved, and crosses the owner's link like any other.

That is decided as its task ends, and an input counts only if the program has dropped it, or no other task has been given it. Doubt passes down no further.
Otherwise one model object would send a whole job's results to its driver.

## What is left

- Plain data that really differs from run to run is not found out in advance.
- If no other node has room, a second copy gives way to a value that must be stored. The result then has one copy and its recipe, until some node has room.
- A result that is ready is not doubted afterwards. So dropped values can still exceed their budget, and fill a small disk: if the program drops them only after
  many of their readers have finished, if it holds each while several tasks read it, or in the seconds before those beyond a quarter of the store reach the disk and count.
- A dropped value that the owner has no room for is only archived on other nodes, which may drop it before the owner has room and fetches it.
- After a runner's death, the owner's copies of its results are never moved, so they can leave a small disk with no room for a `put`.

## Cost

One node of two CPUs and a driver, on loopback, on a busy machine. Medians, of two rounds.

| | Plain | Doubted |
|---|---|---|
| A result of 10 MB is ready | 4.6 to 5.4 ms | 12.7 to 13.4 ms |
| The driver has read it | 14.7 to 16.8 ms | 12.8 to 13.5 ms |
| One step of a chain of 10 kB results | 0.16 to 0.20 ms | 0.21 ms |

Every doubted result crosses its owner's link and takes room there, whether or not the owner reads it.
The protocol has a new field and a new warning. A node that cannot adopt a copy now says so, with `Dropped`.

## In the simulator

`tenure-sim run --doubts` makes a quarter or three quarters of each plan's deterministic tasks doubted, with another digest in each run. The plain plans are as they were.
Two rules are new, for all plans. `RunsOnce`: until something goes wrong, a task runs again only if it has failed. `DoubtedResultsAreKept`:
a deterministic task's result is refused as different only if its owner's disk was full or damaged. `cases/doubted.rs` has the scripted cases.

A first version failed 4 of 16,000 seeds, half of which had doubts:

| Seed | Cause | Outcome |
|---|---|---|
| 5071 | The task ran on its owner's node, whose disk then failed for 5 s. The only copy was dropped at the first bad read. | Fixed: such a copy gets the patience of a `put`. |
| 5689 | A download of the second copy broke, and the owner waited 5 s for it. Broken downloads also made the task run again. | Fixed: both are tried again at once. |
| 2628 | Four nodes in a row crashed just as an innocent task started. | That is [L8](bugs/L8-innocent-tasks.md), and it still fails with `--doubts`. |
| 13697 | A ready task waited 6.5 s beside a node on which workers had lately failed to start. No output was doubted. | Open, and not traced further. |

After those fixes, the first 12,000 plain seeds pass. In 10003, `RunsOnce` had at first missed a backup attempt that stayed on its owner's node.
Of the first 8,000 with `--doubts`, 2628 and two more fail. In 4556, a result that is not doubted waits 70 s for its task's
other attempts, on silent nodes that have had no verdict ([S32](bugs/S32-result-waits-for-an-idle-attempt.md)). In 6001, a driver that joins while the head is swamped sends its first task nowhere for 10 s.

## Review

Somebody who wrote none of this ran ten random programs of chains, fans and nested tasks on four nodes with small stores, while nodes were killed, paused, cut off and
drained, and the driver was paused. In seven, each run of a doubted task had another digest, and in the other three the driver had a small disk. No value was wrong, nothing hung,
and shared memory emptied. With no fault, or only drains, no task ran twice. One `get` found the driver's store and disk full.

Directed cases found five things that e9aff426 did not do. They are in `tests/bugs/test_second_copies.py`.

| What happened | Cause | Outcome |
|---|---|---|
| After a drain, the driver had no room to `put`. | The heir was the node that had a copy, so the driver's spare became the only one. | Mended: another node inherits, and the spare stays. |
| A node's stall of 2 s ran finished tasks again, if their copies were on their way. | Outputs were given up at the first suspicion. | Mended: they are waited for as by a reader, for 3.5 s. |
| After a kill, the driver had no room to `put`. | Its copies are promoted for good, and no second one is made again. | Left. It could hand them on when its disk refuses. |
| With no fault, a job that made plain results of matrices and dropped those filled its driver, whose `put` and `get` then failed. | Dropped values on the disk, and the summaries that are cut in their place, were never evicted and had no bound. | Mended: a summary is doubted instead of cut, and so is any such result once the dropped values exceed their budget. But see [what is left](#what-is-left). |
| With no fault, the program's own write to the driver's `TMPDIR` got `ENOSPC`. | Spare copies take the disk's last block, and give way only to the store's own writes. | Left. The core would have to know how much is free. |

So the owner's own `put` and `get` do not always come first. And its link sets the job's pace: behind 100 Mbit/s, a job whose 140 MB of doubted results the driver
never read took 12 s instead of 1 s. Behind 20 Mbit/s it took 59 s, and a node's drain took up to its whole 30 s.

**The simulator.** The plans of the first 3,000 seeds are the same as at e9aff426, and with `--doubts` they differ only in which tasks are doubted. This change loosens no older rule.
`RunsOnce` rightly allows a backup on the owner's node, but infers it: any repeat of a task with `backup=True` that has had a run there, and one of a second, ends the rule
for that plan. So does any worker's death. No rule checks that an owner keeps room for its own values.
