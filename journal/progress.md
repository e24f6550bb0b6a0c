# Progress on the bugs from R1 on

There are 105. R1 to R74 were found in a review of e9aff426. Three testers then found R75 to R102 in the core, the operator's tools and the clients, and the reviews of fixes added R103 to R105.
Each has a page in [bugs](bugs). The README lists the open ones, beside the 108 older bugs, none of which has been closed since.

| | Bugs |
|---|---|
| Fixed (30) | R1 to R4, R6, R7, R9, R11, R15, R16, R19, R22, R37, R40, R50, R52, R58, R73 to R76, R80, R82, R86, R87, R91, R95, R96, R99, R103 |
| The reported case is fixed, and a narrower one or a regression is open (15) | R5, R8, R10, R13, R18, R38, R39, R72, R81, R83, R85, R92, R93, R94, R105 |
| Some of its cases are fixed (3) | R12, R45, R46 |
| No fix has been tried (57) | The rest |

For R105, the reported case is the first of three. The silently wrong runs of 157 programs, as tasks and in a pool, went from 105 to 92 of 314.

## Regressions that are kept

Each came with the fix of a wrong answer, a loss or a hole, and has a row in the README and a test.

- [R92](bugs/R92-pipe-that-wrote-into-the-store.md#review): a change to a module's list that has a pipe in it is dropped. **That is a wrong answer.**
- [R105](bugs/R105-copies-fill-the-driver.md): second copies can fill a driver's small disk. They also cross its link, which then sets the job's pace.
- [R93](bugs/R93-queued-calls.md): a queue of large calls can fill the driver's disk, and `submit` can then hang.
- [R18](bugs/R18-interrupted-worker.md#what-is-left): cancels can leave idle workers.
- [R5](bugs/R5-a-folder-that-a-cleaner-removed.md): a temporary folder with mode 777 is refused.
- [R72](bugs/R72-results-on-a-hung-disk.md): tasks run many times while the only node's disk hangs.
- [R38](bugs/R38-views-at-one-address.md#what-is-left) and [R81](bugs/R81-data-closed-to-the-node.md): a needless resend, and an error beside a closed file.

## What was checked

Each mechanism was attacked by somebody who had not written it, and every reviewer found regressions. Their pages have what was mended.
**Most of those mends have not been attacked in turn**: the reviewers' own, and the last ones to R40, R91, R103 and R105. R75 and R76 had no case aimed at them.

The replaced tests have verdicts in [the audit](audit.md), and on the pages of R18 and R91. Three were found weaker and were restored, and a fourth was made stricter.
The simulator's oracle lets a worker that has declined a task retire while others hold its results, and holds its inherited table to every promise. Nobody has checked that change.

Doubted values are in the simulator's plans only with `--doubts`. They were first put into the usual plans, where seed 2628 then failed with the known L8, and those plans were put back as they had been.
These seeds fail and have no case of their own: 13697, 700183, 702825 and 703417, and with `--doubts` 1266, 2628, 4556 and 6001. Not all were run on the last code. None shows a wrong value.

Not run: the recorded check, the audit, the model checks, the planted bugs, and the fuzzers.
A case in `tests/bugs/open.txt` counts as expected only if its own comparison fails. The older expected failures still accept any error, and neither kind has been run with a broken `init`.
R13's remainder has no test, and R61's is skipped, as are the cases that need Numba, statsmodels or pydantic.

## Next

1. The regressions above, R105 and R92 first, and an attack on the mends.
2. The wrong answers and losses with no attempt: R20, R21, R23, R24, R27, R29 to R34, R41 to R44, R47, R48, R51, R53, R54, R59, R60, R62, R84, R14 and R17.
3. Patches for the job's modules. One part of the new watch waits for that ([R40](bugs/R40-a-modules-large-book.md)). `python/tenure` has grown by 1,200 lines, and was meant to shrink.

## Leads

Each was seen once, or only read in the code.

- A driver that is paused for 30 s repeats about 110 steps of a chain, as it did at e9aff426. After a pause of 22 s, some disk was still in use 14 s after the job.
- Killing only the fork server loses its workers' handles, and uses a retry. After a failed rebuild, `is_irreplaceable` is never cleared, so with no head a read may hang.
- An Executor's future fails for good on a provisional `OwnerLostError`, while its call can still run. Its checkpoint may go stale if a result fails to load in the driver.
- `copyreg.pickle` and `sys.setrecursionlimit` do not reach tasks. An Executor's call missed a `cache_clear()`. Tasks miss a new `__bases__`, and the attributes of a module's `partial`.
- A call that is lost while a pool's worker exits does not change the driver's status. A lost call turns `sys.exit(3)` into 1, and skips earlier handlers of the C library.
- A second copy that another node downloads straight to its disk is not flushed. Rebuilds that a hung disk began are not stopped when it is back.
- A node's own directory below a team's folder silently becomes `/` for tasks. With a sticky `--dir`, another user can make `tenure.lock` first. A job's `working_dir` may get a copy on disk and another in memory.
- One `os.path.exists` of an absent file in the job's folder doubts that worker for life. Arrow's unions compare times only to the microsecond.
- With `--host 0.0.0.0`, etcd's `/tenure/leader` holds that address. `tenure up` passes inherited descriptors to its daemons.
