# Other shapes: what people write besides the nightly job

**The problem.** A scheduler that is tuned on chains of 2 ms steps may be bad at everything else.
`acceptance/shapes.py` has fourteen other programs, and two measurements of single calls. Each runs unchanged
on Ray, checks its answer against one worked out with no runtime, and takes `--fault none,kill,pause`.

## The shapes, and where they come from

The sources gave ideas only. "Pattern" means a page of Ray's [design patterns][patterns]. A dash is a
textbook shape, for which we looked up no source.

| Shape | Graph | Results | What it leans on | Source |
|---|---|---|---|---|
| `shuffle` | all to all | 128 KiB blocks | `num_returns`, `SPREAD`, many arguments | Ray [#13959], [#12957] |
| `tree` | pairs, level by level | 16 MiB | order and locality | Dask's `split_every`, [dask#9450] |
| `stencil` | wide, and 200 deep | 256 KiB and 1 KiB | neighbours, rebuilding a cone | Dask's [overlap] |
| `wavefront` | two parents, two children | one integer | latency between tasks | – |
| `averaging` | 30 barriers | 4 MiB, each way | `put`, broadcast, gather at the driver | – |
| `quicksort` | nested, uneven halves | MiBs, passed by value | large arguments, blocked parents | pattern: nested tasks |
| `recursive` | nested, lopsided | one integer | workers as owners | the same |
| `ensemble` | nested, on a borrowed table | 2 MiB | borrowing, `wait` in a task | anti-pattern: `get` on arguments |
| `search` | brackets, Pareto lengths | a number or an error | `wait`, `cancel`, `force`, one large `put` | – |
| `pipeline` | three stages, bounded | 512 KiB | a `wait` loop as back pressure | pattern: limit pending tasks |
| `harvest` | 8,000 at once | one integer | `wait` on a long list, a closure over a handle | Ray [#49905] |
| `serving` | closed loops, Zipf models | one integer | `await`, popular inputs | – |
| `mixed` | four kinds of demand | one integer | `num_cpus`, `memory`, `resources`, `future()`, `nodes()` | pattern: resources as limits |
| `groupby` | map, join, fold by eights | Arrow and pandas | pickled buffers, strings | Dask's `groupby.aggregate` |

`growth` gives the cost of a handle in one call, `get` or `wait`, from 100 handles to 100,000. `tail` gives
the slowest calls and reads while another job fills every core and a node fails. Its probes start on a fixed
schedule, each in its own thread, since a loop of calls would count a long stall only once. Left out are
`verify` and pickled names, which do not mean the same on Ray.

## How they are measured

- **A fault strikes by progress.** Each task appends its CPU time to a file, and the node dies when about half
  have ended. A timer would hit a slow runtime at its start and miss a fast one. The first version struck
  late even so: the striking thread waited for the GIL behind a driver that was submitting.
- **The same file gives `busy_share`**, the part of the cores' time spent in tasks, and `overhead_cpu_s`, the
  CPU that went to anything else. The second means something even on a loaded machine. It leaves out processes
  that have ended: counting them through their parents gave Ray a negative figure.
- **A run that hangs or crashes is a line of output.** Each has a process namespace of its own, and a timeout.

## What the first runs showed

They were on 16 cores shared with other work, at a load of 80 to 200. So only counts and CPU times are given.

1. **A loop of `wait`s was quadratic, with a large constant.** `done, rest = wait(rest)` over 8,000 ready
   results cost 460 µs of CPU a turn. The client hashed every handle and built five vectors, and the node looked
   at every result though the first was enough. Without those it costs 70 µs. It stays linear in the list,
   which the call must return; `as_completed` is not.
2. **`stencil` ran its whole history again after a kill:** 3,130 more tasks on 6,400, on each of three seeds,
   where Ray ran 700 more. The 1 KiB edges were dropped once nothing held them, so rebuilding one strip needed
   its neighbours' past, and theirs.
3. **`tree` ran breadth first.** Most additions started only after the last leaf, so most leaves were in
   memory together, in cold pages. Moving copies between nodes took 37% of all CPU.
4. **New workers are a visible cost.** `search` (after forced cancels), `mixed` (quarter-CPU tasks), and
   `ensemble` and `harvest` (tasks that block) ran on 40 to 66 processes for 16 CPUs, and each imports the
   program anew.
5. **`averaging` and `quicksort` cannot fill the cores on any runtime.** One process adds up every gradient, and
   the top of the sort is serial. They measure moving bytes.

## Against Ray

Commit dc4f6e5, on 4 nodes of 4 CPUs, pinned to 16 cores of a machine whose other cores were busy. Each figure is
**one run**, in seconds, with the two runtimes alternating. Other work strayed onto those cores at times, and the
disk filled up once, after which the runs from `wavefront` on were made again.

| Shape | tenure | Ray 2.61 | tenure, a node killed | Ray, a node killed |
|---|---|---|---|---|
| `shuffle` | 1.2 | 4.7 | 1.7 | 20.0 |
| `tree` | 1.4 | 3.9 | 1.9 | 18.6 |
| `stencil` | 0.6 | 8.0 | 1.0 | 30.2 |
| `wavefront` | 2.2 | 8.0 | 2.7 | 8.0 |
| `averaging` | 2.3 | 6.1 | 3.1 | 20.2 |
| `quicksort` | 2.8 | 3.4 | 2.4 | 17.7 |
| `recursive` | 2.1 | 6.9 | 4.1 | 8.5 |
| `ensemble` | 2.3 | 5.2 | 2.2 | 19.5 |
| `search` | 5.0 | 7.0 | 5.8 | 21.0 |
| `pipeline` | 1.3 | 7.5 | 1.4 | 21.3 |
| `harvest` | 3.6 | 12.5 | 3.2 | 9.0 |
| `serving` | 1.3 | 8.2 | 1.9 | 23.6 |
| `mixed` | 3.5 | 4.7 | 3.3 | 5.4 |
| `groupby` | 1.1 | 2.6 | 1.3 | 17.3 |

None is slower than on Ray. `quicksort`, `mixed` and `search` are the closest, and within what one run can tell.

**The cost of a handle** does not grow with the job (microseconds each):

| Handles | 100 | 1,000 | 10,000 | 100,000 |
|---|---|---|---|---|
| submitted, then one `wait` | 10.5 | 4.5 | 2.6 | 2.3 |
| arguments of one call | 10.1 | 1.8 | 1.5 | 1.5 |
| in one `get` | 2.5 | 0.7 | 0.5 | 0.8 |
| in one `wait` | 1.7 | 0.3 | 0.2 | 0.3 |
| 128 KiB results, as arguments | 74 | 99 | 120 | |
| 128 KiB results, in one `get` | 45 | 41 | 90 | |

The last two rows do rise. We take that to be first touches of 1.3 GB, where the smaller counts reuse warm pages,
but have not profiled it.

**What a failure costs the slowest requests**, while another job fills every core (milliseconds):

| A node is | Single call: p99 | worst | Read: p99 | worst |
|---|---|---|---|---|
| left alone | 25 | 64 | 16 | 34 |
| killed | 24 | 81 | 20 | 40 |
| paused | 36 | 1,236 | 587 | 1,263 |

A pause costs the 1.2 s that it takes to suspect a node. In an earlier run on a far busier machine, Ray's worst call
took 22 s with a kill, and with a pause it gave no answer in 300 s.

[patterns]: https://docs.ray.io/en/latest/ray-core/patterns
[overlap]: https://docs.dask.org/en/latest/array-overlap.html
[#13959]: https://github.com/ray-project/ray/issues/13959
[#12957]: https://github.com/ray-project/ray/issues/12957
[#49905]: https://github.com/ray-project/ray/issues/49905
[dask#9450]: https://github.com/dask/dask/issues/9450
