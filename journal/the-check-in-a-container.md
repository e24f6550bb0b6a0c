# The check of state where `userfaultfd` is forbidden

## The problem

Each call, and each task in its worker, checks that the job's state has not changed. [The kernel's list of written pages](cost-of-the-check.md) makes that quick, but Docker's default filter forbids it.
There, each check read everything: 0.3 to 4 ms beside a package of 200 modules and 20,000 objects, and 6 ms beside an array of 80 MB. The goal was 50 µs, with a check that stays exact.

**The goal is missed.** The check is about 25 times as quick beside an array, and two to four times beside many objects. It still takes 150 to 500 µs.

## The limit

An exact check must either read the memory, or have the kernel notice writes. These are from a small C program, on a busy virtual machine.

| For each page of 4 KiB | ns |
|---|---|
| Reading it as an array | 200 to 300 |
| Comparing the words of its 64 small objects | 300 to 1,000 |
| `userfaultfd`'s list | about 1 |
| `/proc/self/pagemap`, for a small page | 20 to 30, and up to 100 with a cold cache |
| The same, for a huge page that a write has split | 12 |
| The same, for a whole huge page | 3.6 |

That package's watched words lie on 3,800 to 6,400 pages. So `pagemap` needs at least 45 to 77 µs once writes have split the huge pages, and 80 to 190 µs without them. The written pages must be read on top of that.

## The options

| Option | Outcome |
|---|---|
| Soft-dirty bits | Not tried. The test machine's kernel is built without them, and arm64 has none. |
| `mprotect` and a signal handler | Rejected. The check would be one load, but a `read` into a protected page fails, which a trial confirmed. Python's heap has buffers beside the watched objects. |
| The process's count of page faults, as a gate | Rejected again. It would take about 2 µs. But it misses another process's write, and the kernel counts a fault only after it has lifted the protection. |
| Python 3.12's watchers | Not built. They cover dicts, classes and functions, but no list, set, cell, slot or array, and 3.11 has none. |
| Check only what the function can reach | Not built. It guesses from the code, and in every benchmark the function does reach the large value. |
| One check for many calls | Rejected. It misses a change that is made before one call and put back after it, which is how a shock is usually written. |
| Pack the compared words, and compare 32 with no branch | Kept, since it gave the index by page. By itself it gained nothing that the noise did not hide: 1,170 µs against 1,510 at the median, and 314 against 380 at best. |
| **Copy-on-write, seen in `pagemap`** | Chosen. It needs only `fork` and a file that every process may read. |
| Fill the allocator's free slots, so that new objects dirty no watched page | Dropped. In one trial a call took 170 to 220 µs, against 190 to 390. |
| One mechanism for both cases | Not taken. `userfaultfd` is 4 to 15 times as quick where it is allowed, and is 70 lines. Both serve one tracker and one scan. |

## The keeper

A forked child, the *keeper*, drops all but the watched pages, closes the program's files and sleeps. The first write to a shared page gives the program its own copy, which `pagemap` marks as exclusive.
Those pages are read at each check. Once that has cost as much as a fork, a new keeper replaces the old one, and everything is read once.

| Doubt | Answer |
|---|---|
| The program forks after a write, so the page is shared again | Each check writes to a canary page, and counts its own thread's faults. A fault means a fork, and everything is read. This also sees a bare `clone`. |
| The kernel merges equal pages, or swaps zeros for its page of zeros | The watched mappings are marked unmergeable, and get no new huge pages while there is a keeper. |
| Native code discards a page of an array with `madvise`, and a read then maps the page of zeros | A reviewer found this. Each check now asks `PAGEMAP_SCAN` for new pages of zeros in arrays. Before Linux 6.7 that cannot be asked, so large arrays are read there. To ask the keeper's own `pagemap` might do instead, and was not built. |
| The keeper is killed | All pages then count as written. |
| A page is swapped out, or was never touched | It counts as written. |
| A sandbox imitates `pagemap` | The canary must take a fault after the fork, and must then be exclusive. If not, everything is read. This was not run under gVisor. |
| A device or MPI writes with no fault | No keeper is started, as no page was protected before. |

The keeper ends when a pipe closes, so it also ends with a program that is killed or that calls `exec`. It is an orphan for a moment then, so a container whose first process reaps nothing keeps a zombie for each.

## Wrong guesses

- **Huge pages at the first fork.** They made `pagemap` up to eight times as quick in C. But making one took 1 to 25 ms in this virtual machine, so a job stalled for 270 ms, and its own allocations split most of them at once. They are now made after 10,000 checks.
- **A fixed price for a fork.** A job that touches objects all over its state dirties a page or two at each call, through reference counts, and paid for a new keeper every 400 calls. The price is now the measured one.
- **The first version looked up each written page among all the spans,** which cost more than reading them. The scan now has an index by page. It also finds which objects have changed, so undoing a task's change no longer asks every object.

## Measurements

Three alternating runs of b8741519 and of this change, on a virtual machine that ran nothing else, though its host was busy. Each cell has the median and the range, in µs for each call.
The first two rows are from `acceptance/call_cost.py --container`, which installs a real filter. Its tasks touch objects all over the state. The third sets `TENURE_WATCH_PAGES=0`, and gives its second 400 calls.

| Beside | Caller, before | Caller, after | Worker, before | Worker, after |
|---|---|---|---|---|
| 100,000 objects | 937 (932 to 2,816) | 401 (368 to 463) | 1,298 (1,053 to 3,165) | 414 (404 to 534) |
| An array of 80 MB | 6,287 (6,199 to 8,626) | 238 (236 to 251) | 6,657 (6,186 to 8,935) | 210 (155 to 274) |
| The package | 599 (317 to 1,337) | 317 (304 to 493) | 608 (369 to 1,682) | 259 (252 to 375) |
| 100,000 objects, with `userfaultfd` | 170 (115 to 199) | 75 (51 to 79) | 563 (532 to 590) | 119 (112 to 123) |
| The array, with `userfaultfd` | 32 (18 to 38) | 13 (10 to 16) | 82 (81 to 107) | 42 (38 to 76) |
| The package, with `userfaultfd` | 147 (98 to 248) | 80 (59 to 86) | 143 (142 to 509) | 112 (95 to 136) |

The ranges of the package overlap. "After" also has the [shortcut](repeating-a-call.md) and the worker's own fast path, and it made huge pages at the first fork.
The keeper by itself, in one run on a busy machine, took the bare check from 1,170 to 170 µs beside the package, from 2,410 to 130 beside the objects, and from 4,960 to 110 beside the array.
Reading gains more from a cache of its own than the kernel's walk does, which is the likely reason why the quiet machine gains less.

## What stands in the way

A profile of the check beside that package has 34% of its samples in the kernel's walk of the page tables, and 17% in comparing words, of a run in which the check is about 60%.
The kernel reads each page's own record to tell whether it is shared, and has no cheaper question. To reach 50 µs, a job needs `userfaultfd`, which a container's profile can allow, or less state.
