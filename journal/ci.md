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
