# What bounds tenure's speed

On a quiet machine with 32 cores, seven of the 97 cases of `acceptance/breadth.py` were slower than Ray. Empty tasks ran at 155,000 a second for a goal of 250,000.
The main job with steps of 0.2 ms had 0.49 of its limit for a goal of 0.60, and the job on reference data took 1.23 times its limit for a goal of 1.15. This page has the profile of each.

Unless they are called quiet, the figures are from four cores of a busy virtual machine, and from a build without LTO. Runs of one build differed by up to a half.
[The performance page](figures-before-0.3.md) has the release's figures.

## A limit that is a true bound

`bench.py` times the tasks before the job. That time drifted by a tenth and more, so shares of 1.03 appeared. In `acceptance/share.py` each call times itself, and one that runs twice counts once, with its lesser time.

| Where a call leaves its time | What became of it |
|---|---|
| In its result | Not built. A rebuild would then differ from the first result. |
| In shared memory | Built first. With a paused node the job took 27 s, and 6 s in `bench.py`. A worker that has a shared mapping cannot be [confined](confined-attempts.md), so the measurement had changed the job. |
| **In the worker's private memory, which another process reads** | Chosen. The same job took 6 s. The last calls of a killed worker may be missed, which can only lower the share. In four runs fewer than one call in a thousand was. |

The timing is not free. In one pair of runs with steps of 0.2 ms, the job took 3.55 s with it and 3.33 s without.

## What each change gains by itself

Each row is a case that the other two changes do not reach.

| Change | Case | Before | After | Its cost |
|---|---|---|---|---|
| The graph of a module's objects keeps its upward edges | 20 children beside 100,000 objects | 28 to 31 ms | 2 to 6 ms | 16 bytes for each reference between watched objects |
| A worker whose tasks take under 4 ms is sent its next one | Reference data with `constant` on 3 CPUs, in multiples of its limit | 1.21, 1.13, 1.54 | 1.11, 1.04 | A task may wait behind a long one for 4 ms before it is taken back |
| | 400 tasks of 2 ms on two simulated CPUs, with 0.5 ms from worker to node | 626 to 666 ms | 412 to 437 ms | |
| Three threads copy a driver's large buffer while it hashes the copy | `put` of 200 MB: medians | 22.7, 21.2 ms | 18.9, 13.7 ms | The driver's CPU time rose by a fifth to a third |
| | The same: least times | 19.2, 18.8 ms | 12.0, 9.8 ms | |

**Children.** A task pickles its child's function anew, and asks twice which variables lead to the objects in that pickle. Each question rebuilt the parents of every object, which was 85% of the parent's profile.

**Reference data.** The state was not the cause, and nor were late imports, which was the first guess: every worker began within 3 ms. Each then spent 0.24 to 0.39 ms between one task and the next.
A worker was sent unrelated tasks only until it had 1 ms of work, so with tasks of 2 ms it never had a next one.
A new worker still gets only one task, since nothing is known of its pace. That condition was added after the two timed runs.

## Large values

For 200 MB one core takes 10 to 12 ms to copy, and 7 to 7.5 ms to hash. Ray computes no checksum, and took 9.4 ms on the quiet machine. With the copy in other threads, the hash is the bound.

| Option | What became of it |
|---|---|
| Three copying threads | Taken, although [it had been left out](quick-pickles.md). A whole job waits for its driver. Workers still copy alone, since the other CPUs have tasks. |
| `twox-hash`, which chooses AVX2 as it runs | It hashed 200 MB in 4.7 to 5.2 ms. That 2.5 ms did not seem worth a second library for every checksum just before a release. |
| A checksum for each block, so that threads can share the hashing | Not built. It changes what transfers, the spill file and digests compare. |
| Touching the store's pages in advance | Not built. Zeroing them was 36% of a profile of 45 operations, and the first `put` takes 130 to 170 ms. But four threads do it already, and freed memory stays in use for 4 s. |

**The round trip of 200 MB gained nothing that could be measured**: 41 and 37 ms before, and 46 and 39 after. Its worker copies and hashes the result with one thread.
The round trip of a frame of a million rows is unchanged too, at 19 to 22 ms, since its buffers are too small for threads. In a profile of that whole script, hashing was 12%, copying 8%,
new pages 7%, and the search of the result for a path of the node 4%. A result's buffers are hashed twice, for the checksum and for the digest.

## The first call beside a large package

All three cases are still slower than Ray. Both runtimes import the package in the driver and then in a worker. tenure also reads all of it in both, one after the other, since that is the check of state.

| Milliseconds | Import | Submit | Wait for the result | Quiet, in all | Ray, quiet |
|---|---|---|---|---|---|
| 100 modules | 144 | 197 | 281 | 930 | 174 |
| 100,000 objects | 60 | 215 | 195 | 716 | 281 |
| An 80 MB table | 159 | 24 | 184 | 120 | 43 |

These were taken before the upward edges were kept.

- **100 modules.** In the driver, reading 3,500 variables is 42%, of which a fifth makes the texts for a possible error. The import is 41%, and pickling and packing the code 11%.
  The profile of the reading is flat, so only reading functions in Rust would change it much. The worker unpacks 102 files, each through the hooks that watch for writes, and then reads the same variables.
  The driver also lists its open files four times for each module, to see what an import writes. A list takes 78 µs with 4 local workers, and 150 to 190 µs with 32.
- **100,000 objects.** No native function has over 2.4% of the script's profile. Python's collector has 11%, in part because the reading makes a dict for each instance.
- **The table** was only timed by phase. Submitting, which hashes it, is the smallest part here, and the two imports that fill new memory are probably most of the rest.

The worker could import while the driver reads, which would save at most a third. It would have to start before it knows which values its imports must see, so that was not built.

## Empty tasks

Nothing was changed. With two nodes of one CPU, the caller's thread and the owner's loop each took 7.5 µs a task, and about 5 in an optimised build on the quiet machine. Both must be under 4.

| Thread | Its profile |
|---|---|
| The caller | Comparing the watched words is 13%, and the rest of the check, with its system calls, at least as much again. The interpreter's loop is 7%. Nothing else has over 3.5%. |
| The owner's loop | Look-ups by sequence number are 8%, in hash tables 9%, and in ordered maps 7%. Copies are 3%, and the allocator 4%. No function has over 4.2%. |

The check must stay exact, and the loop has no single cause to remove. The goal needs both a native `remote` and an owner that handles a run of like tasks as one entry. `f.map` already avoids both costs.

## The main job with steps of 0.2 ms

A share of 0.60 leaves the runtime 130 µs for each step, and 0.49 means that it takes 210.
In a profile of the whole benchmark, which includes its reference run and the start of its cluster, the loops of the nodes and the driver took 16%, and tenure's native code in Python's threads 4%.
Those loops are the runtime's largest part that the profile can tell apart, and no function of theirs has 1%. Switches between threads and their wake-ups took about 2.6%, and new pages 0.9%.
The machine had about three times as many runnable threads as cores then, so this is only a rough split.

Under that load the longer line showed neither a gain nor a loss. The builds ran in turn, with the final condition on new workers.

| | Without it | With it |
|---|---|---|
| The main job with steps of 0.2 ms, seconds | 6.7, 7.1, 8.0 | 6.3, 8.0, 6.2 |
| With steps of 2 ms | 8.3, 10.0, 11.7 | 8.0, 10.2, 9.0 |
| Reference data, in multiples of its limit | 2.34, 3.40, 3.80 | 2.29, 3.39, 2.91 |

## Tests

None was removed. `lines.rs` among the simulator's cases is new, and its job takes longer than it allows without the change. So is the test of the parallel copy in `crates/store/tests/arena.rs`, which starts threads only with four CPUs or more.
