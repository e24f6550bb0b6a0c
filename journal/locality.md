# Keeping tasks with their data

**The problem.** The scheduler took the next task, offered it the node with the most room, and followed its data only if that node
was as free as any. In a busy job it seldom is. So when every portfolio was priced on each of 64 blocks, every node fetched every
block again and again: 41 times the data's size. A deep chain that was submitted last started last.

## What we built

- **A footprint** for each task: its large inputs, each weighed by its size over its number of readers (`policy/footprint.rs`).
  If the function's outputs have been large, the footprint also has the task's output, and the other inputs of its first reader.
- **Expected copies.** A value counts as being on a node from when a task that needs it is sent or queued there.
- **Delay scheduling** (Zaharia and others, 2010). A task queues for the node that lacks least of its footprint.
- **Work stealing.** A node with a free CPU takes tasks from the back of the longest queue, if they would wait for longer than
  their data takes to move. It takes those that share data, up to its fair share. For blocks that is one block's tasks. For
  sliding windows it is one stretch of the history.
- **Outlying chains go first.** A chain that is four times as long as the job's mean is marked, with the few tasks that it waits for or
  feeds. Marked tasks keep their order among themselves.

## The numbers

`shapes.py` on 8 nodes of 4 CPUs. The tasks sleep, and the machine was running other work. One run each. Bytes are multiples of the
job's data.

| Case | Times the limit, before | After | Moved, before | After | Spilled, before | After |
|---|---|---|---|---|---|---|
| `portfolios`: 64 blocks of 20 MiB | 1.24 | 1.04 | 41 | 0.37 | 0.30 | 0 |
| `blockwise`: the driver puts them | 1.14 | 1.06 | 4.7 | 1.15 | 0 | 0 |
| `skewed`: 200 MiB, Zipf | 2.38 | 1.08 | 48 | 0.82 | 4.9 | 0 |
| `pairs`: two large inputs; the least is 2 | 1.21 | 1.03 | 6.7 | 3.75 | 0 | 0 |
| `windows` | 1.59 | 1.08 | 3.6 | 0.16 | 0.33 | 0 |
| `latecomer` | 1.99 | 1.05 | | | | |

On a machine that ran nothing else, three runs of the final code gave 1.04 to 1.06 for `portfolios`, 1.22 to 1.24 for `windows`, and
1.07 for `latecomer`.

On 32 real machines of 4 cores, whose network is slow, one run each:

| Times the limit | `portfolios` | `blockwise` | `skewed` | `windows` |
|---|---|---|---|---|
| Before | 1.34 | | | 12.9 |
| After, but before the last four changes below | 1.21 | 1.70 | 2.13 | 1.98 |

## What we got wrong, and what we only reasoned about

- **Comparing each task's wait with its transfer** (not built). A block moves in the time of two tasks, so any real backlog would
  send tasks everywhere. Waiting is free while all CPUs have work, so the comparison belongs to the node that has none.
- **Two equal inputs** drew a task to either holder, and `pairs` moved 4.5 times its data. The heaviest input now counts twice.
- **Waiting for any value of 1 MiB** (da441bc) failed two of the simulator's cases on slow nodes, whose tasks take 100 ms. It halved
  their downloads, but a node with a slow link was found later and stranded more: up to 36 tasks ran again, against 13. A task
  now waits only to save a tenth of its own time, or 8 MiB. Jobs with larger values still run that risk.
- **A recalled task went straight back** to the node that had its data, 3,800 times in one seed. While any CPU is free, a task that
  cannot start at once now stays in its queue, where it can be stolen.

Somebody who had read only the guide found four cases that had become worse:

- **We deleted the rule that sends a task's few siblings with it**, thinking that footprints covered it. They keep values together
  in place, but not in time. A tree that pairs each leaf with a distant one spilled 337 MB, against none. The rule is back.
- **A long chain went ahead of the tasks that read its states**, which piled up and spilled 650 MB. They now go with it.
- **All that fed a long chain went ahead of earlier tasks** (f4617fd). A running total over 2,000 tasks kept 500 earlier ones
  waiting for 8 s, against 1.6, and gained nothing. A chain may now bring only four ready tasks forward (`owner/critical.rs`).
- **One task waited 2 s** for a node that long tasks held, to save a copy of 20 ms. The wait now grows with the number of tasks.

## What is short

- With two large inputs, tasks are divided by one of them, not into tiles. On 32 nodes of one CPU, `pairs` moves 16 times its
  data, and the least is 5.
- The limits on patience, the delay before a theft and the sizes that are worth a wait were reasoned, and not swept.
- Transfers are assumed to run at 500 MB/s, and are not measured.
- A follower goes with its chain, wherever its other inputs are.
- Windows over a history that one chain makes move 2.5 times its size, since each theft takes only the few that are ready.
- A few makers of huge blocks all start on one node, whatever its store can hold.
- A long chain that takes a new independent input at each step still starts in its turn.
- Makers are never held back for a reader that is slower than they are, so their outputs spill.
