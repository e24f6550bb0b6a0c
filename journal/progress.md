# Progress on the bugs from R1 on

There are 163. R1 to R74 were found in a review of e9aff426, R75 to R105 by the first testers and reviewers, and R106 to R137 at fb957a63. At 2abdb65e, three more testers found R138 to R141 in the core,
R142 to R156 in the clients, and R157 to R163 in the operator's tools. What the reviewers of a fix found is under that bug's id.
Each has a page in [bugs](bugs). The README lists the open ones, beside 95 older bugs, counting K95. W104, W120, W136, W181, W240 to W243, W245, W246, W248, W249 and W330 have been closed, and K40 has been narrowed.

| | Bugs |
|---|---|
| Fixed (116) | All that are not below. |
| The reported case is fixed, and a narrower one or a regression is open (32) | R5, R8, R10, R13, R14, R17, R18, R21, R23 to R25, R34, R38, R39, R41, R45, R51, R59, R60, R65, R71, R72, R83, R85, R94, R112, R114, R120, R142 to R144, R157 |
| Some of its cases are fixed (7) | R44, R49, R68, R105, R115, R126, R154 |
| A fix was tried, and failed (2) | R33, R43 |
| We believe that no fix exists (1) | R160 |
| No fix has been tried (5) | R77, R78, R102, R124, R151 |

The silently wrong runs of 157 programs, as tasks and in a pool, went from 105 of 314 to 49 with [patches for tasks](bugs/R41-routes-to-a-modules-setting.md), and to 23 with [patches for pools](bugs/R41-patches-for-pools.md).
The goal was 10. Comparing inside thread-locals, `ContextVar`s, queues and weak dicts mended 8 more, but broke ordinary programs, and was undone.
`python/tenure` has 25,500 lines, for 19,800 at e9aff426. It was meant to shrink, and the pools' patches deleted only 1,050.

## Regressions that are kept

Each came with the fix of a wrong answer, a loss or a hole, and has a row in the README and a test unless it says otherwise.

**With a wrong answer and no error:**

- [R41](bugs/R41-routes-to-a-modules-setting.md), for tasks: a singleton's set-up is skipped, and a worker's copy of the script's globals starts again after an unrelated change.
- [R41](bugs/R41-patches-for-pools.md#review), for pools: a set-up that is noted in a default, in a decorator's list or by an object with a lock is skipped. The other choice erases the driver's rows.
  A Dask graph now ignores the driver's seed for a module's generator, as a task does (W38).
- [R142](bugs/R142-a-decorated-tasks-generator.md): a decorated task that goes by its name has its worker's import, and so misses a seed, a reload or the id of the run.
- [R143](bugs/R143-arguments-parted-from-globals.md): a `put` function's default is united with an equal object that the script has since assigned.
- [R68](bugs/R68-handles-in-deleted-globals.md#review): if a `__getstate__` raises on the timer's thread, a chain's state starts again. That was seen once, and has no test.

**With an error or a delay:**

- R41 again: a variable that only a computed name reaches raises, some programs start a worker for each call, a pool raises for a client that cannot be pickled, and every call pays for all that the job's modules hold.
  Workers import plugins that no task needs, so the fault scenarios `poison_task` and `task_stalls_its_machine` fail.
- [R112](bugs/R112-second-attempt-that-raises.md): a task whose second attempt raises never ends while its first polls for ever. That wait also fails about one new seed of the simulator in 7,000.
- [R139](bugs/R139-refusal-that-is-remembered.md): with one node, and a driver's disk that other files have filled, a job with kept results waits 270 s. That is a stated cost, and has no row.
- [R51](bugs/R51-pool-of-one-that-moves.md), R157 and R158: some moves of an `Executor(1)` that were right now raise `BrokenProcessPool`.
- [R21](bugs/R21-modules-that-are-not-frozen.md): a module that the program generates again keeps its first text, with a warning. A job that adds `"."` to `sys.path` has its results copied.
- [R114](bugs/R114-bump-that-is-undone.md): a function that an Executor's worker has kept loses a global that the script deletes.
- [R105](bugs/R105-copies-fill-the-driver.md), [R120](bugs/R120-last-copy-in-reach.md) and [R124](bugs/R124-second-copies-with-no-back-pressure.md): second copies can fill a small disk behind a slow link, and a `put` or a task then fails.
- Smaller ones are under R5, R14, R18, R34, R38 and R72.

## Built and undone

- [Stand-ins for plugins](bugs/R41-routes-to-a-modules-setting.md#the-stand-ins-are-undone). They mended the two fault scenarios, but made 22 of a reviewer's 35 programs silently wrong.
- [Collecting garbage beside a long task](bugs/R68-handles-in-deleted-globals.md#still-open), which lost a finalizer's commit.
- New versions of a package's data ([W331](bugs/W331-data-that-the-script-rewrites.md), R33).

## What was checked

Each mechanism was attacked by somebody who had not written it, and every reviewer found regressions. Their pages have what was mended.
**Nobody has attacked the reviewers' own mends**, which are under R35, R41, R44, R45, R47, R62, R65, R112, R132, R136, R138, R141 to R143, R150, R152, R157, R159, R161 and K40, nor the undoing of the stand-ins.
The fixes to R66, R67, R71, R88 to R90, R100, R126, R134, R135 and R163 were only read. Of the earlier work, nobody has attacked the last mends to R21, R34, R106, R118 and R120, nor R137.

The replaced tests have verdicts in [the audit](audit.md) and on their bugs' pages. One strict expected failure of R18 now allows a pass, since it passed once. Its reviewer could not show the race.
A reviewer removed the case `token` from a new test of R142, since it required what one process does not give.

[The check, the audit and the fault scenarios](checks.md) ran at ecb877d5, and gave no wrong value. That was before the stand-ins were undone, and at 41e8e9c3 `poison_task` and `task_stalls_its_machine` fail again, with no outcome in 60 s.
Not run: the model checks, the planted bugs, and the decoders' fuzzers. The simulator has no worker that cannot be killed, no measured disk and no end of a pool's group.
The seeds that fail are in [the checks](checks.md), and have no case of their own. Nor have 13697, 700183, 702825, 703417, 7701807, 8201978 and 9415076, and with `--doubts` 3945, 4556, 6001, 7330503,
7331179, 7331492, 8100966, 8102777, 8103824, 8103888, 8105432, 8106497, 8107798 and 9431023. Not all were run on the last code. None shows a wrong value, but 9512500 breaks `NeverFreedWhileHeld`, and is only partly traced.

All the Python tests outside `tests/bugs` ran once on Python 3.13. Seven failed: five assume an older NumPy, one that scikit-learn can be preloaded, and one ran out of time on a busy machine.
`make test-versions` runs those that depend on the version on 3.12 and 3.13.

A case in `tests/bugs/open.txt` counts as expected only if its own comparison fails. The older expected failures still accept any error, and neither kind has been run with a broken `init`.
What is left of R13, R24 and R126 has no test, and the cases that need Numba, statsmodels or pydantic are skipped.

## Next

1. The silent regressions above, and what is left of R157, R44 and R45. Seed 9512500.
2. R151, which loses work. The older wrong answers that have had no attempt of their own in this round, such as W82, W134, W224 and W302.
3. Leave a worker's imports out of an attempt's length (`policy/strikes.rs`), for the two fault scenarios. R112's wait, R77, R78, R102 and R124.
4. Make the older expected failures strict about their error, run the model checks, adopt the longer list of promises, and group the README's known issues.

## Leads

Each was seen once, or only read in the code.

- A `remote` task's write to a writable `numpy.memmap` is dropped. Views inside a global object are parted from their array. `da.store(return_stored=True)` leaves a target in memory unfilled.
- A changed list item loses its identity with a weak registry's entry. The watch misses a change to a `dataclasses.Field` inside a library's object.
- A checkpoint does not move a text file that was opened with `"r+"`. A cached read-only array is writable after a move.
- A node keeps 80 bytes for each finished child of a running task. Each reader of one disrupted child's exception costs a worker.
- A drain behind a slow link asks two nodes for one second copy, and runs out of time. A dropped doubted input that its owner has no room for is only archived.
- A driver that is paused for 30 s repeats about 110 steps of a chain, as it did at e9aff426. After a pause of 22 s, some disk was still in use 14 s after the job.
- Killing only the fork server loses its workers' handles, and uses a retry. A worker that cannot be killed turns off its node's kills for lack of memory.
- An Executor's future fails for good on a provisional `OwnerLostError`, while its call can still run. Its call raises if it mentions a global lock.
- `copyreg.pickle`, `sys.setrecursionlimit`, `python -O`, `dask.config.set` and the script's logging handlers do not reach workers. Tasks miss a new `__bases__`.
- A call that is lost while a pool's worker exits does not change the driver's status. A lost call turns `sys.exit(3)` into 1, and skips earlier handlers of the C library.
- A second copy that another node downloads straight to its disk is not flushed. Rebuilds that a hung disk began are not stopped when it is back.
- A node's own directory below a team's folder silently becomes `/` for tasks. With a sticky `--dir`, another user can make `tenure.lock` first. An `up.lock` of e9aff426, made with umask 000, is refused.
- `tenure drain` says "has left" of a node that crashed.
- One `os.path.exists` of an absent file in the job's folder doubts that worker for life. Arrow's unions compare times only to the microsecond.
- On overlayfs, a kept spill syncs the whole file, which on a busy disk may count as a hang. A nested task that waits 20 s for a lease with no head may be killed as hung.
- A recursive cancel reaches the unfinished children of a finished child. `copy.deepcopy` of a task's error raises. A recursive generic `type` alias cannot be sent.
- Two threads that import at once in a worker can miss a patch. A task that a pool's call starts misses the driver's changes to variables that it writes.
- `dask.array.ma.empty_like` differs from run to run. With `retry_exceptions=True`, a failing initializer runs four times. A module that calls `get` as it is imported never finishes.
- An `Executor` that a task leaves open with large `initargs` holds up a drain. A drain makes the driver the heir of every value that it has cached.
- After a whole fleet is replaced on an old folder, each member asks for every withheld profile in every heartbeat. A token file that everybody can read is accepted.
- A child that was forked with a view keeps a killed driver's whole store. A well-formed but false message from a driver is believed.
