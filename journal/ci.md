# CI in 20 minutes

## The problem

At c2763174 CI took 54 minutes on 32 cores. Its stages ran one after another, the largest on 8 workers, and the first
failure ended the run. No test could be dropped, loosened or given other limits.

One run of all 4,935 Python cases on 28 workers, on a machine that was also compiling, took 996 s and 388 worker-minutes.
The version-dependent cases add 24 minutes on each of two more Pythons. On 32 cores that is a bound of 13.6 minutes.

## The order of the queue

These are simulated from that run's durations, with 32 cases at once and xdist's one case of look-ahead.

| Order | Minutes |
|---|---|
| By file | 14.6 |
| Shuffled | 16.3 |
| Exactly longest first | 13.7 |
| Doubling classes from 16 s up, shuffled within a class (chosen) | 13.8 |

Exact order puts a test's heavy cases side by side, and leaves all the short cases, which mostly start processes, for
the end. The classes cost 0.1 minutes and should spread the CPU load. That effect was not measured.

The record has one line for each test function, with no path, so that moving files does not outdate it.

## One queue for three Pythons

- xdist can start workers on different interpreters, but requires them to collect the same cases.
- A fixed split of the workers would need upkeep whenever tests are added or deleted.
- A pipe of tokens, like make's job server, loses a token when a worker is killed.
- Chosen: one pytest session for each Python, and a byte-range lock for each core. The kernel frees a dead worker's locks.
  The same locks give a case several cores (`cores`), and tell an `alone` case which cores to pin itself to.

The `alone` cases take 80 s together, so one worker on four cores is enough. That leaves the scenarios 24 cores and the
8 jobs that they had before.

## What looked like load, and was not

Twelve cases failed in the 28-worker run. Nine were time-outs of tests whose driver is the pytest process. Their tracebacks
were all in the scan for changed module state. The modules of `tests/bugs` were named `bugs.test_*`, so the fixture that hides
other files' modules missed them, and every call read them. With the files in subject folders,
`test_a_deep_chain_is_rebuilt` takes 22 s by itself and 27 to 31 s after 125 random cases in one process.

The other three, one in `test_dask.py` and two in `test_laggards.py`, passed after both sets of random cases, on four
overloaded cores. So no case was given more cores.

`test_digest_stability.py` has a set-up of 25 s that each worker would repeat, so it is marked `own_process`.

## Smaller decisions

- Cargo locks a target folder while it builds, so clippy and the simulator have their own.
- pytest's `tmp_path_retention_policy = "failed"` gives a removed folder's name to the next case. Python caches imports by
  path, so `conftest.py` puts an empty folder back.
- Waiting for nodes reads their logs for up to 2 s before it starts `tenure status`. Waiting for a death still polls.
- Applying ruff to the older checkers changed 39 files, and one of its fixes turned `all([...])` into a form that stops at
  the first failure. That was undone. Those files are listed as exceptions, so only new files are checked.
- `make wheel` links with Zig. Its newest glibc symbol is 2.28, and `memcpy` and its kin still come from glibc. CI keeps the
  ordinary build, so that `make demo` and `make test` need no Zig.

No test was removed or replaced.

## Measured on four shared cores

| Run | Time |
|---|---|
| `make quick` (subject `api`) after an edit to the core | 1:50 |
| `make quick` (subject `store`) with no earlier quick build | 3:35 |
| The 34 scenarios, 8 at once | 1:51 |
| The chaos run | 1:08 |

## At 0.2.0: 26 minutes, so the goal is missed

The suite now has 11,900 cases, of which 4,000 are repeats on three later Pythons. One whole run on 32 quiet cores:

| On the critical path | Time |
|---|---|
| The wheel, beside the Rust stages | 5:11 |
| The queue | 19:11 |
| The scenarios and the `alone` cases | 1:32 |

- **The wheel.** A release has one code unit, so each crate is compiled on one core. CI now asks for 16 units, and for no debug
  information, which was stripped anyway. [Earlier](task-cost.md), that number of units built in 58 s against 96. The gain in CI was
  not measured by itself. The price is that CI's module is up to a tenth slower than a release's on empty tasks, and that
  more of the Rust stages run beside the queue, under `nice`.
- **The record of durations** lacked 365 functions, which were added. No case is long enough to leave a tail: the longest takes
  under 6 minutes and starts first.
- **The queue has no hot spot.** In a run on a busy machine, the largest file took 3.5% of the main stage's time, and the median case 3.4 s.
- **Not tried: more cases at once than cores.** The whole run used 387 CPU minutes, which is 15 of the 32 cores, so 20 minutes is probably
  within reach. But many cases measure time limits, and there was no time for the several whole runs that would show it to be safe.

# CI in 15 minutes

At b2aa64cc `.ci/run` took 40 minutes on 32 cores, and `make demo` took 9:46. Figures for single changes are from four cores of a busy
machine, on a seeded sample of 113 of the cases that take under 20 s. CPU is the kernel's task clock, which counts killed workers too.

## Where the CPU went

The sample took 451 s of waiting time and about 206 CPU seconds, without collection. So a case used under half a core, and had a whole one.
Seven tenths of the CPU was in the interpreter, 18% in the kernel, and 3% in tenure's native module. The garbage collector alone had 11%.

| After the command was made cheaper | CPU seconds | Processes |
|---|---|---|
| Fork servers. Each spends 160 ms importing tenure, 78 ms fixing the hash of `None`, and 53 ms importing NumPy. | 50 | 143 |
| Workers, mostly importing the job's libraries. An empty one costs 16 ms. | 43 | 188 |
| Driver scripts | 40 | 98 |
| pytest, as the driver of other cases | about 30 | 6 |
| Heads, nodes and `tenure status` | 12 | 201 |

## What each change gained

| Change | Before | After | Cost |
|---|---|---|---|
| 16 code units, still with thin LTO. `make install` on a busy machine. | 9:46 for `make demo` | 1:33 | Up to a tenth of empty tasks a second, by [an earlier measurement](task-cost.md). `make wheel` keeps one unit. |
| The command skips `tenure/__init__.py`. | 200 ms a command | 49 ms | A second top-level package of 17 lines |
| conda-forge's Python, which is built with profile-guided optimization, in place of pyenv's | 199 CPU seconds | 160 | CI no longer runs on a Python with a shared `libpython`. |
| A third of the `by_version` cases on each later Python | 1,886 cases each | about 730 | A case that fails on one version only is missed two times in three, until `make test-whole`. |

## Tried or considered, and not kept

- **No LTO and 64 code units** built in the same 1:34, with the same 11 CPU minutes.
- **Debian's Python 3.11** imports as fast as conda-forge's, but it is 3.11.2, and Debian has no later versions.
- **Turning the collector off during `import tenure`** gained nothing: 143 ms either way.
- **`gc.freeze` in pytest's workers** would hide objects from the driver's own searches, so tests would not see what users do.
- **Admission by recorded CPU** was the first plan. The record would be wrong after every change to the product and on every other machine,
  and a run under load records lower shares, which would admit more the next time. Measuring idle time needs no record. CPU is still recorded, to find the costly tests.
- **Sharing clusters between cases.** A head and a node now cost 0.1 s. The fork server's 0.35 s could be saved, but each case has its own home,
  secret and environment, which its nodes inherit, and many check what a fresh node does. It was not built.

## The first whole run: 20:43

It used 503 CPU minutes, so 32 full cores would need 15.7 minutes. **The run is now bound by CPU, and no longer by waiting.** The machine was 87% to 90% busy while
no cores were reserved. It ran on redesigns that had just landed, and 56 checks failed. Their owners traced them.

| Stage | From, to | CPU minutes |
|---|---|---|
| The wheel | 0:07 to 1:30 | 12 |
| The Rust tests, the simulator and the linters | 0:00 to 9:11 | 58 |
| 9,804 cases on Python 3.11, with 80 workers | 1:31 to 20:00 | 361, of which 23 outside any case |
| About 950 cases on each later Python | 1:30 to 14:13 | 56 |
| The scenarios and the chaos run, beside the queue | 9:11 to 11:58 | 5 |
| The `alone` cases | 20:00 to 20:32 | 3 |

- **The guess of 14 to 16 minutes was wrong.** A case costs 2.0 CPU seconds on a full machine, where the sample said 1.4, and the Rust tests cost 45 minutes by themselves.
- **There is no hot spot.** The costliest test, a fault test, has 3.7% of the main stage. Starting Python and importing is spread over all cases.
- **About 55 of the 104 workers were always waiting for their turn,** and collecting took the first 70 s. So there are now 76, and the tests are compiled once beforehand.
- **Eight reserved cores left a third of the machine idle** for scenarios that use two. They now reserve four, and the chaos run two.
- **Ending a cluster read the table of processes three or six times,** at 12 ms for 540 processes. It now kills process groups.
- **The last minute was idle,** waiting for a few long cases. The record of durations was old, and was refreshed.
- Three generated matrices now run a third of their cases, and a later Python no longer runs at least one case of every test.

## The second whole run: 18:24, so the goal is missed

It used 456 CPU minutes: 334 on Python 3.11, 42 on the later ones, and 58 for Rust's tests, simulator and linters. The changes above were measured only together.
13,024 checks passed. One failed with a wrong value, and none ran out of time.

Fifteen minutes needs about 90 CPU minutes less. These are the places to look:

- `import tenure` takes 145 ms, in each driver and each fork server.
- Fixing the hash of `None` takes 78 ms in each fork server on 3.11, because it searches all objects after the package has been imported.
- The Rust tests take 45 CPU minutes at `opt-level = 1`. Level 2 was not tried.

A test that needs one later Python may fall into another's third, and then runs only in `make test-whole`.

## A loss that the other build of Python showed

conda-forge builds against an old C library, so its Python has no `os.memfd_create`. The saver of a submitted script's files used it, and
ignores errors so that the script can go on. So nothing was saved until the script ended, and the files were lost with their machine.
Four existing tests failed for it. A comparison of the two builds' `os`, `fcntl`, `signal`, `socket`, `mmap` and `select` found no other name that tenure uses and conda's lacks.

## The three slow fault scenarios

`rolling_restart`, `spot_churn` and `task_stalls_its_machine` ran side by side on four cores, beside ten test workers, with the machine's load near 66.

| | A fresh worker's CPU | `spot_churn` | `rolling_restart` | `task_stalls_its_machine` |
|---|---|---|---|---|
| As they are | 1.64 s | Passed in 82 s | A drain ran out of its 30 s | No outcome in 60 s |
| For diagnosis only, without two modules that they do not use | 0.21 s | Passed in 15 s | Passed | Passed |

Their tasks use the module `kit`, whose dictionary `SCENARIOS` the other modules fill as they are imported. A worker gives a task its caller's
`kit` by importing all that filled it, and one of those imports pandas and SciPy. No task reads that dictionary. All three scenarios start many workers.

**This is not fixed.** The remedy is to import what fills a registry only when a task reads it, which changes how state reaches a worker, and is speed work.
