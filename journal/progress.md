# Progress on the bugs from R1 on

There are 137. R1 to R74 were found in a review of e9aff426, and R75 to R105 by the first testers and reviewers. At fb957a63, three more testers found R107 to R118 in the clients,
R119 to R127 in the core, and R128 to R136 in the operator's tools. The test suite found R106 and R137. What the reviewers of a fix found is under that bug's id.
Each has a page in [bugs](bugs). The README lists the open ones, beside 99 older bugs. W120, W136, W240 to W243, W246, W249 and W330 have been closed.

| | Bugs |
|---|---|
| Fixed (71) | R1 to R4, R6, R7, R9, R11, R12, R15, R16, R19, R20, R22, R26 to R32, R36, R37, R40, R42, R50, R52 to R58, R73 to R76, R79 to R82, R84, R86, R87, R91 to R93, R95, R96, R98, R99, R101, R103, R106 to R111, R113, R116 to R119, R122, R123, R125, R127, R129, R131, R137 |
| The reported case is fixed, and a narrower one or a regression is open (24) | R5, R8, R10, R13, R14, R17, R18, R21, R23 to R25, R34, R38, R39, R41, R51, R59, R60, R72, R83, R85, R94, R114, R120 |
| Some of its cases are fixed (6) | R45 to R47, R49, R105, R115 |
| A fix was tried, and failed (2) | R33, R43 |
| No fix has been tried (34) | R35, R44, R48, R61 to R71, R77, R78, R88 to R90, R97, R100, R102, R104, R112, R121, R124, R126, R128, R130, R132 to R136 |

The silently wrong runs of 157 programs, as tasks and in a pool, went from 105 to 92 of 314, and with [patches for modules](bugs/R41-routes-to-a-modules-setting.md) to 49. Eleven of those are tasks, and pools have no patches yet.
That was measured before the reviewers' mends.

## Regressions that are kept

Each came with the fix of a wrong answer, a loss or a hole, and has a row in the README and a test.

- [R41](bugs/R41-routes-to-a-modules-setting.md), the patches. **Two give wrong answers**: a singleton's set-up is skipped, and a worker's copy of the script's globals starts again after an unrelated change.
  Others raise for a variable that only a computed name reaches, start a worker for each call, or import a plugin that no task needs. For that last reason, two of the 40 fault scenarios fail ([checks](checks.md)).
  And every call pays for all that the job's modules hold.
- [R51](bugs/R51-pool-of-one-that-moves.md): some moves of an `Executor(1)` that were right now raise `BrokenProcessPool`.
- [R21](bugs/R21-modules-that-are-not-frozen.md): a module that the program generates again keeps its first text, with a warning. A job that adds `"."` to `sys.path` has its results copied.
- [R114](bugs/R114-bump-that-is-undone.md): a function that an Executor's worker has kept loses a global that the script deletes.
- [R105](bugs/R105-copies-fill-the-driver.md), [R120](bugs/R120-last-copy-in-reach.md) and [R124](bugs/R124-second-copies-with-no-back-pressure.md): second copies can fill a small disk behind a slow link, and a `put` or a task then fails.
- [R18](bugs/R18-interrupted-worker.md#what-is-left): cancels can leave idle workers.
- [R5](bugs/R5-a-folder-that-a-cleaner-removed.md): a temporary folder with mode 777 is refused.
- Smaller ones are under R14, R34, R38 and R72.

New versions of a package's data ([W331](bugs/W331-data-that-the-script-rewrites.md), R33) were built and undone, since they made right programs silently wrong.

## What was checked

Each mechanism was attacked by somebody who had not written it, and every reviewer found regressions. Their pages have what was mended. A further reviewer attacked some of those mends, and found six more bugs.
**These have not been attacked**: the mends that the reviewers of R41 and R120 made, the last ones to R21 and R118, the undoing of the data's versions with its mends to R34, R137, and the last versions of R106 and of the watch on modules.
The mends to R59, and the fixes to R129 and R131, were only read.

The replaced tests have verdicts in [the audit](audit.md) and on their bugs' pages. Those that were found weaker were restored, two of them as expected failures of R41.
Nobody has checked the expected failures that came back with W331, nor the simulator's oracle for a worker that has declined a task.

[The check, the audit and the fault scenarios](checks.md) ran at 862436bb, and gave no wrong value. Not run: the model checks, the planted bugs, and the decoders' fuzzers.
Doubted values are in the simulator's plans only with `--doubts`. These seeds failed and have no case of their own: 13697, 700183, 702825, 703417 and 9415076, and with `--doubts` 3945, 4556, 6001, 7330503,
7331179, 7331492 and 9431023. Not all were run on the last code. None shows a wrong value.

A case in `tests/bugs/open.txt` counts as expected only if its own comparison fails. The older expected failures still accept any error, and neither kind has been run with a broken `init`.
What is left of R13 and R24 has no test, and R61's is skipped, as are the cases that need Numba, statsmodels or pydantic.

## Next

1. R41's regressions, the needless imports first. Then patches for pools, and the deletion of what they replace: `python/tenure` has grown by 4,700 lines, and was meant to shrink.
2. The wrong answers and losses with no attempt: R44, R48, R61, R62, R115, K40, and W86, W106 and W134, which patches do not reach.
3. The hangs on a frozen disk (R121, R126, R130), R112, the operator's tools, and the leaks and deadlines (R65 to R71).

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
- A replaced head without etcd that wakes and keeps one member may declare the rest dead after 5 minutes. `tenure drain` says "has left" of a node that crashed.
- One `os.path.exists` of an absent file in the job's folder doubts that worker for life. Arrow's unions compare times only to the microsecond.
