# Speed at 0.3.0: each goal, its roofline and its gap

**None of issue 87's ten goals is met.** Of issue 88's six rows, one is met, three are met in part, and two are missed.
The main job is about 2% nearer its limit than b2aa64cc's and 5% nearer than 113c2480's. 113c2480 is still twice as quick with empty tasks, and quicker with 0.2 ms steps.

Each figure is the median of three runs, with the range. [The manual](../docs/performance.md) has the other versions' figures, and [the earlier figures](figures-before-0.3.md) have their own page.
No product code was changed for these measurements. A roofline is arithmetic on unit costs, most of which come from the linked pages, and so from other runs.

## Issue 87

| Row | Goal | Measured | b2aa64cc, in the same series |
|---|---|---|---|
| The main job on 32 cores, a node killed | 0.94 | 0.874 (0.870 to 0.882) | 0.857 |
| The same with 0.2 ms steps | 0.65 | 0.459 (0.458 to 0.462) | 0.435 |
| The main job on 192 real cores | 0.88 | 0.66 (0.64 to 0.68) | |
| On 1,000 real cores, 20 ms steps, a twentieth lost | 0.88 | 0.71 and 0.78 | |
| The owner's CPU for a step | 5 µs, and 10 on 2,000 nodes | 16 µs (16 to 17), and 8 in its links' threads. 2,000 nodes were not run. | |
| Empty tasks a second | 400,000 | 148,000 (124,000 to 156,000) | 83,000 |
| An actor's pipelined calls a second | 250,000 | 144,000 (143,000 to 145,000) | 49,000 |
| Beside the package, with no `userfaultfd`: submitting, and the worker | 50 and 100 µs | 211 µs (210 to 218), and 256 (252 to 260) | 334 and 662 |
| That job's first result, from the package's import | Ray's 0.54 s | 2.68 s (2.67 to 2.69) | 4.67 s |
| Cases of `breadth.py` that are slower than Ray | None | 5 (5 to 7), and 13 (9 to 15) with no `userfaultfd` | |

The issue gives 4 and 7 ms for b2aa64cc beside the package. Those came from an overloaded machine, so the true gain there is 1.6 and 2.6 times.
The first result beats Ray's only if Ray's `init` of 2.3 s is counted: 2.84 s against 3.17. A job on a running cluster does not pay that, so we count the goal as missed.

### Designs that the issue asks for and that were not built

- **The owner was not divided among threads.** Only [its links](owner-threads.md) have threads. Shards of its tables were rejected on paper, so the comparison of two built designs was never made.
- **A stretch does not pass its values on inside the worker.** It is [one entry and one message for the owner](stretches-and-bundles.md), but each step still takes a slot on its node and a write to the store.
- **`Node::tick` still visits every busy node.** It was [4.5% of the core](owner-on-many-nodes.md) at most.
- **Nothing was changed for large values.**

### The main job on 32 cores

**The roofline.** The job has about 177,000 calls. They compute for 2.6 ms each, or 0.33 ms with short steps. The goals therefore leave the runtime 0.17 and 0.18 ms of a core for each call, idle time included.
An empty task costs its worker 13 µs, a step costs its caller 3.4 and the owner's loop 13. With only those 30 µs, the shares would be 0.99 and 0.92.

**The gap.** The measured shares mean 0.37 and 0.39 ms for each call. That is the same at both lengths, so it is a cost for each step. 113c2480 takes 0.31 ms with short steps.
**The fault is not the cause.** With no fault the share was 0.859 (0.858 to 0.877), in a series of its own. Earlier profiles account for about 0.3 ms, and no profile of this commit was taken:

| Part | µs for each step | Source |
|---|---|---|
| The worker, beyond the bare step | 87 | [A task that changes nothing](a-task-that-changes-nothing.md) |
| The node's loop and its transfers | About 95 | 190 at b2aa64cc, on a machine of half the speed |
| The store's new pages, in a first run | About 100, which may overlap the rows above | [Wake-ups](wake-ups.md) |
| The caller and the owner's loop | About 25 | [Stretches](stretches-and-bundles.md) |

The rest is probably idle time at the job's start and between its phases, and the benchmark's own timing.

**Tried.** [Stretches](stretches-and-bundles.md) moved the short steps from 0.46 to 0.47, since the loop is not the bound here. [The worker's fast path](a-task-that-changes-nothing.md) halved the first row.
[A ring for outcomes](wake-ups.md), [longer lines](what-bounds-speed.md) and [replicas of chains' ends](cost-of-a-fault.md) came earlier. A stretch that the worker runs as a loop would attack the first three rows, and was not built.

### The main job on real machines, and the owner's CPU

**The roofline.** On 192 cores, 1,056,000 calls have a limit of 15 s. A share of 0.88 leaves the owner's one loop 16 µs a call with no idle moment, and it takes 16.
On 1,000 cores that share leaves it 33 µs, and it takes 27 to 30 on a machine of which the host took 27 to 38%. The core's tables alone, with no sockets, take [1.6 µs a step on 20 nodes and 7.4 on 2,000](owner-on-many-nodes.md), and 13 to 23 for a stress call.

**The gap.** [On 192 cores](where-the-time-goes-with-stretches.md), the runtime's work on the machines takes 19% of the cores, which alone keeps the share under 0.81. Cores idle beside a ready call for 11%, and the stress phase takes 3.5 s for 0.6 s of work.
[On 1,000 cores](the-main-job-at-0.3.md) the loop was probably saturated. Its profile is flat, and is mostly cache misses and sockets.

**Tried.** Stretches, with the stage's other changes, took the loop from 33 to 15 µs. The links' threads [gain 7%](the-main-job-at-0.3.md). [The index of busy nodes and placement by small inputs](owner-on-many-nodes.md) halved a stress call on 20 nodes.
Another allocator gained nothing. One entry for a run of like calls that have inputs was not built.

### Empty tasks and actors' calls

**The roofline.** The goals allow each thread 2.5 and 4 µs a call. Submitting alone takes the caller 3.1 µs, which caps empty tasks at 330,000 a second before any is read. 113c2480 checks nothing, and reaches 290,000.

**The gap.** The measured rates are 6.7 and 6.9 µs a call. The first equals [the caller's time with its read](stretches-and-bundles.md), and the owner's loop takes as long.
The second is [the actor's worker](a-task-that-changes-nothing.md), at 6.7 µs with five Python frames and three system calls. The owner's 4.7 µs would be the next bound.

**Tried.** [A native shortcut](repeating-a-call.md) took the caller from 9.1 to 3.3 µs. The fast path took a worker from 61 to 13 µs, and an actor from 19.5 to 6.7. Bundles gained nothing while the caller is the bound.
One check for a run of tasks reached 11 µs in a trial, and was rejected because it is not exact. An actor's calls are not bundled in the owner.

### The check beside a package

**The roofline.** The package's watched words lie on 3,800 to 6,400 pages, and `pagemap` takes 20 to 30 ns for each. That is [80 to 190 µs for each check](the-check-in-a-container.md), or 45 to 77 with huge pages.
So this design cannot reach 50 µs. With `userfaultfd` the same job takes 47 µs in the caller and 47 in the worker, which meets both goals.

**The gap.** The extra 160 to 210 µs are the kernel's walk of the page tables, and reading the written pages. The first 400 calls are slower, at 352 µs (309 to 361).

**Tried.** [That page](the-check-in-a-container.md#the-options) has ten options. A forked keeper and packed words landed. `mprotect` and a count of faults were rejected as unsound, and Python's watchers were not built.

### The first result

**The roofline.** Both runtimes import the package in the driver and then in a worker. 113c2480 does only that, and takes 0.40 s.

**The gap.** Of the 2.68 s, the import takes 0.43, which is twice its time without our hooks. The driver's reading takes 0.83, and the worker takes 1.41 to start, unpack, compile, import and read. The three run one after the other.

**Tried.** [The worker reads once](a-new-workers-start.md), and [the driver tries the common case first](repeating-a-call.md#the-drivers-first-reading). Importing while the driver reads, reading functions in Rust, and forking from a proved worker were not built.

### The cases that are slower than Ray

[The manual](../docs/performance.md#beside-ray) lists the nine that were slower in every run of a column.

| Cases | Roofline and gap | Tried |
|---|---|---|
| Three first calls | Ray's time is the two imports, and the rest is the two readings. | As for the first result |
| `put` of 200 MB, and a frame's round trip | One copy takes 10 to 12 ms and the hash 7. Ray computes no checksum, and a result is hashed twice. | [Three copying threads](what-bounds-speed.md#large-values) landed. A quicker hash would save 2.5 ms. |
| Four calls beside 100,000 objects, with no `userfaultfd` | The check takes 0.24 to 0.38 ms, and Ray's whole call 0.18. | As for the check |

With no `userfaultfd`, two more were slower in two runs of three: a call beside a table of 80 MB (0.22 against 0.18 ms), and a call that reads 50,000 objects of the script.
These were slower in one run: `put` of a frame, `put` and a round trip of 50,000 dicts, `Executor.map` in chunks of 100, Dask's groupby, and one case whose name was cut off. With `userfaultfd`, `put` of a frame and the item of `Executor.map` beside 100,000 objects were each slower once.

## What is slower than at b2aa64cc

`breadth.py` is 1.14 times as fast as b2aa64cc by the geometric mean (1.03 to 1.35), with `userfaultfd`. The table includes a fourth, earlier run.

| Case | Now | b2aa64cc | Cause |
|---|---|---|---|
| An item of `Executor.map` beside 100,000 objects | 13, 1,020, 152 and 20 µs | 3 to 6 µs | Not traced |
| `put` of 100 bytes | 16 to 28 µs | 8 to 13 µs | In one profile, three quarters is Python around the native `put`. |
| A call with a `per_worker` object, in three runs of four | 91 to 205 µs | 39 to 44 µs | Not traced. The caller takes 4 µs, so it is in the workers. |
| An item of `Executor.map` beside 100 modules, in three runs of four | 4.1 to 4.6 µs | 1.7 to 2.5 µs | Not traced |
| `put` of an array of 1 KB, in three runs of four | 41 to 66 µs | 16 to 22 µs | Probably as for 100 bytes |

**One case is erratic with no `userfaultfd`.** The call that reads 50,000 objects of the script took 30 and 13 ms in two runs, and 0.25 ms or less in the other two.
On four cores, its first 50 calls took 15 ms each, and later ones 0.2 to 0.4. We guess that the slow runs timed a round in which workers were still loading those objects.

## Issue 88

| Row | Goal | Measured | Verdict |
|---|---|---|---|
| 20 ms steps, a quarter of 24 nodes killed | 0.88 | 0.86 (0.85 to 0.91), on one machine | Missed, and not run on real machines |
| 20% silent losses a minute: the main job | 1.15 | 0.99 (0.94 to 1.14) | Met |
| The shuffle | 1.5 | 2.59 (2.54 to 2.63) | Missed |
| `handles` and `nested`, with `--spot` | Right, and 1.2 | Right, with 1.10 (1.10 to 1.75) and 1.11 (1.06 to 1.11) | Met by the median |
| A small job's slowest 1% beside a full fleet | 0.25 s | 0.32 s (0.07 to 0.74) | Missed |
| The same while a node is silent | 1.5 s | 0.06 s (0.03 to 0.09) | Met, but the slowest request took 2.5 s (1.5 to 3.2). |
| A nested call in the first chains | 4 ms | 10.9 ms (9.5 to 14.2) | Missed |
| 1,000 nodes: independent tasks | 0.9 | 0.98 in each run | Met |
| 1,000 nodes: chains | 0.9 | 0.75 (0.72 to 0.94) | Missed |

**A quarter killed.** The dead nodes have done an eighth of the job. Repeating all of that gives 0.875, and [replicas](cost-of-a-fault.md) of 95% of it would give 0.99. The runtime's 0.38 ms a step costs 2%.
The gap of 1.6 to 4 s was not divided between repeats and the tail. [One rule for replicas](waves-without-notice.md#one-rule-for-replicas) is the design that was tried.

**The shuffle.** A silent loss holds a round for 1.2 s of suspicion and 2 s of repeating, and the next loss comes after 5 s. So [each of twelve rounds takes a whole gap](waves-without-notice.md#what-bounds-the-shuffle), which is 60 s or 2.4 times a calm run.
It took 66 s, and repeated under 1% of its work. Earlier rebuilds were tried and gained nothing. Suspicion within 0.8 s, and running each task twice, were not built.

**`handles` and `nested`.** Losses repeated 1 to 8% of the work, and [handing over](handing-over.md) kept every book. In the run with 1.75, the host took 7% of the machine. That run was not traced.

**The small job.** A request takes 13 ms alone, and its median beside the fleet is 18 ms. A phase has 100 requests, so the slowest 1% is about the second slowest. [The last stage](waves-without-notice.md) measured 0.10 s (0.06 to 0.29) and called the goal met, but these runs do not confirm that.
We guess that a slow request waited for a new worker, or for a node's one overbooked place. A request on a silent node cannot beat the 1.2 s of suspicion. [Two rules for overbooking](small-jobs.md) were tried.

**Nested chains.** Five chains run side by side, so 10.9 ms a call is 54 ms a level, and the goal allows 20. Each level needs a new worker. [Its fork takes 4 ms](waves-without-notice.md#nested-chains), and joining, loading and its first `remote` take 33.
The next twenty chains reuse those workers, and take 1.8 ms a call (1.6 to 2.2). Starting workers ahead, and doing that work once before the fork, were not built.

**1,000 nodes.** CPU is not the bound: 10 of the 32 cores were busy, and the owner's loop used 0.35 of one. The job has two chains of 4 s for each node, so its limit is 8 s, and a node that runs three needs 12.
The slow runs took about 11 s. That suggests a few chains that started late, which was not traced. [Removing the scan of `/proc`](waves-without-notice.md#reading-proc) is what was tried, and stretches have not moved the figure.

## Method

Each series had a fresh virtual machine of 32 cores. Every version was built into its own environment with thin LTO and 16 code units, and all ran today's scripts, in turn, in private network namespaces.
Each round had a new seed, which all versions shared. A seccomp filter forbade `userfaultfd`. Nothing ran in Docker. Every answer was right, except that `first_call.py` checks none.

| Series | Commit | What ran |
|---|---|---|
| 1 | 17f5ee15 | One trial run of most scripts. With 0.2 ms steps it gave 0.37, against 0.41 for b2aa64cc and 0.51 for 113c2480, while the host took 9%, 3% and 2%. `breadth.py` gave 6.1 times Ray, or 5.3 with no `userfaultfd`. |
| 2 | 95bb846b | `breadth.py`, and issue 88's rows. The host took up to 7% in the third round of those rows. |
| 3 | e7c9ff1f | The comparison with b2aa64cc and 113c2480, `call_cost.py`, and `first_call.py`, also on Ray |
| 4 | e7c9ff1f | [`one_node.py`](patches/two-benchmarks.patch) beside Ray, and `share.py --fault none` |

**Ray was not timed on several nodes, or with a node killed.** Our runs set `RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER=0`, which keeps Ray on loopback, and with that it refuses to start such a cluster.
An earlier study measured 6.4 million tasks an hour (6.0 to 6.6) for that job.

Issue 88's rows used the issue's own scripts:

```sh
share.py --nodes 24 --cpus 1 --task-ms 20 --scale 0.075 --largest-mib 32   # changed to kill a quarter
churn.py --nodes 60 --work-s 25 --cases 0:none,20:silent --jobs JOB        # four jobs side by side; --spot added for two
many_jobs.py --jobs 12 --nodes 10 --cpus 2 --phase-s 10
fan_in.py --nodes 4 --count 20000 --cases deep
wide.py --nodes 1000 --task-ms 200
```
