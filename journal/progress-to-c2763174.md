# Progress on the bugs from R1 on

There are 195. R1 to R74 were found in a review of e9aff426, R75 to R137 by later testers and reviewers, and R138 to R163 at 2abdb65e. At db4d1e7c, three more testers found R164 to R174 in the clients,
R175 to R181 in the core, and R182 to R189 in the operator's tools. Leads gave R190 to R192, and the last checks R193 to R195. What the reviewers of a fix found is under that bug's id.

**133 are fixed, and 62 are open**, most of them in part. Each has a page in [bugs](bugs). [The README](../README.md#known-issues) lists the open ones beside 104 older bugs, and says of each case whether a fix was tried.
The older ones were 95, and are more because cases that only the journal had now have rows.

| By its worst case | From R1 on | Older |
|---|---|---|
| Another user of a machine | 1 | 0 |
| A wrong answer | 27 | 61 |
| A lost result, or lost work | 5 | 3 |
| An error | 16 | 16 |
| A wait or a leak | 13 | 24 |

**Every search has found new bugs**, and the last found 26. Most wrong answers need state in a module or a global, or a fault that meets a task's files. No run under faults has given a wrong value for a task that takes its state as arguments and returns its result.

The silently wrong runs of 157 programs, as tasks and in a pool, went from 105 of 314 to 49 with [patches for tasks](bugs/R41-routes-to-a-modules-setting.md), and to 23 with [patches for pools](bugs/R41-patches-for-pools.md).
The goal was 10. `python/tenure` has about 26,400 lines, for 19,800 at e9aff426. It was meant to shrink.

## Since db4d1e7c

| | Bugs |
|---|---|
| Fixed | R17, R45, R59, R77, R78, R114, R170 to R172, R174, R178, R179, R183, R186, R189, R192, R195 and W305. The fault scenarios `poison_task` and `task_stalls_its_machine` pass again. |
| The reported case is fixed, and a narrower one or a regression is open | R14, R18, R41, R68, R102, R115, R124, R151, R157, R164 to R167, R169, R175 to R177, R180 to R182, R184, R188, R190, W42, W154, W256 and W304 |
| Fixed, and undone in whole or in part since a reviewer showed new wrong answers | R112, R142 to R144, R168, R187, R193, W91, W96, W134, W141, W229, W232 and W300 |
| Shown to have no fix, by a pair of programs | W38, W82, W86, W106, W224, W258, and R41's set-ups |
| New, and not tried | R185 and R194 |

Nearly every other open wrong answer had a fix built and run. Each broke a program that is right today, or cost too much, and its page says so under "Outcome".
W109, W112, W170, W244 and W259 rest on earlier attempts, as do those in the core such as K13 and K14. No fix has been built for W9's short files, W70's appends, a mock's new value (W256), or what is left of most narrowed bugs.

## Regressions that are kept

The README marks each. These give a wrong answer or lose work with no error, and were kept because the bug that they replaced was commoner or worse:

- [R176](bugs/R176-cleanup-of-an-orphan.md#review): an orphan may not remove its partial output, so a next try that skips a file which is there returns half of it. An orphan's worker that has a database open is killed with its threads.
- [R41](bugs/R41-routes-to-a-modules-setting.md), for tasks and [pools](bugs/R41-patches-for-pools.md#review): some set-ups of libraries are skipped, and a worker's copy of the script's globals may start again.
- [R142](bugs/R142-a-decorated-tasks-generator.md), [R143](bugs/R143-arguments-parted-from-globals.md) and [W330](bugs/W330-graphs-that-share-workers.md): a seed, a reload or a global's identity is missed.
- [W304](bugs/W304-reload-with-other-input.md): after a reload, new workers also read the changed files of other modules.
- [R164](bugs/R164-modules-that-replace-themselves.md): an assignment to an object that has replaced its module is missed, where that used to raise on another machine.

These are the new errors and delays: R18 (a process for each timeout), R112, R165, R167, R177, R180, R184, R190 and W154. Some have no test:

- R157's second run breaks the pool if it removes rows from any SQLite file. R170 refuses a store into memory whose result alone is read. R41 refuses more uses of an array with another shape.
- Tasks that call `os.chdir` and stay there are 6 to 10 times slower if they are short (R169). The results of Numba's parallel code are all copied to their owner (R14).
- After a fault, a task that raises may run again even with `max_retries=0` (R181), and `shutdown` may wait 10 s for a grandchild (R175).
- With one node, and a driver's disk that other files have filled, a job with kept results waits 270 s (R139).

## What was checked

Each fix since db4d1e7c was attacked by somebody who had not written it, and every reviewer found regressions. R68's timer, R189 and the two small fixes for mirrors and leases were only read, and the fix for leases has no test.
The test for mirrors has not been seen to fail. A last reviewer attacked the mends to R59, R164, R167, R182 and W42. Nobody has attacked that reviewer's own mends to R182 and W42, nor those to R157, R166, R172 and W304, nor R195's fix.
Of the earlier work, the reviewers' mends at ecb877d5 have had only the three testers.

[The last check](checks.md) was at 5caa5537, before the last reviews' mends and undoings, none of which changes the core but for R112's. It gave no wrong value and lost no result. All 40 fault scenarios and the soak passed.
But 2 of the check's 20 themes were not clean, the audit failed on errors that the guarantees allow, and 8 of 20,000 new seeds failed, as they do at db4d1e7c.
Seed 9512500 lost nothing: its oracle was wrong. The other failing seeds are in the checks, and have no case of their own. Nor have 13697, 700183, 702825, 703417, 7701807, 8201978 and 9415076, and with `--doubts` 3945, 4556, 6001, 7330503,
7331179, 7331492, 8100966, 8102777, 8103824, 8103888, 8105432, 8106497, 8107798 and 9431023.

[18 of the 25 model checks](model-check.md#at-db4d1e7c) passed at db4d1e7c, and the others did not finish. The planted bugs and the decoders' fuzzers have not been run since e9aff426.

The replaced tests have verdicts in [the audit](audit.md) and on their bugs' pages. So has the rule that an expected failure counts only for its own bug, with its runs on a broken runtime. Those came before the last cases were added.
What is left of R24 and R124 has no test. `make test-versions` runs the tests that depend on Python's version on 3.12 and 3.13.

## Next

1. R175 and R176, since one lost node can still spoil a file. Then the other silent regressions, and W9 and W70.
2. The half of W300's and W141's fix that concerns installed modules, and R144 for a default that equals the worker's object. Their reviewers thought that these may be safe.
3. R185, R194 and R112's wait. The gaps in the audit's judge and in the simulator's oracle.
4. Make the model's states fewer, so that all its runs finish.

## Leads

Each was seen once, or only read in the code.

- Views inside a global object are parted from their array.
- A changed list item loses its identity with a weak registry's entry. The watch misses a change to a `dataclasses.Field` inside a library's object.
- A checkpoint does not move a text file that was opened with `"r+"`. A cached read-only array is writable after a move.
- A node keeps 80 bytes for each finished child of a running task. Each reader of one disrupted child's exception costs a worker.
- A drain behind a slow link asks two nodes for one second copy, and runs out of time. A dropped doubted input that its owner has no room for is only archived.
- A driver that is paused for 30 s repeats about 110 steps of a chain, as it did at e9aff426. After a pause of 22 s, some disk was still in use 14 s after the job.
- Killing only the fork server loses its workers' handles, and uses a retry. A worker that cannot be killed turns off its node's kills for lack of memory.
- An Executor's future fails for good on a provisional `OwnerLostError`, while its call can still run. Its call raises if it mentions a global lock.
- `sys.setrecursionlimit`, `python -O`, `dask.config.set` and the script's logging handlers do not reach workers.
- A call that is lost while a pool's worker exits does not change the driver's status. A lost call turns `sys.exit(3)` into 1, and skips earlier handlers of the C library.
- A second copy that another node downloads straight to its disk is not flushed. Rebuilds that a hung disk began are not stopped when it is back.
- A node's own directory below a team's folder silently becomes `/` for tasks. With a sticky `--dir`, another user can make `tenure.lock` first. An `up.lock` of e9aff426, made with umask 000, is refused.
- One `os.path.exists` of an absent file in the job's folder doubts that worker for life. Arrow's unions compare times only to the microsecond.
- On overlayfs, a kept spill syncs the whole file, which on a busy disk may count as a hang. A nested task that waits 20 s for a lease with no head may be killed as hung.
- A recursive cancel reaches the unfinished children of a finished child. A recursive generic `type` alias cannot be sent.
- Two threads that import at once in a worker can miss a patch. A task that a pool's call starts misses the driver's changes to variables that it writes.
- `dask.array.ma.empty_like` differs from run to run. With `retry_exceptions=True`, a failing initializer runs four times. A module that calls `get` as it is imported never finishes.
- An `Executor` that a task leaves open with large `initargs` holds up a drain. A drain makes the driver the heir of every value that it has cached.
- After a whole fleet is replaced on an old folder, each member asks for every withheld profile in every heartbeat. A token file that everybody can read is accepted.
- A child that was forked with a view keeps a killed driver's whole store. A well-formed but false message from a driver is believed.
- A module that the script imports at its top sets an environment variable, and so overwrites what a Dask graph's initializer has set. A pandas accessor that the script registers is absent in tasks.
- A map whose dtype has a subarray field is not watched. A pool's late import gets a short list's old rows beside a deque's new ones. On Python 3.13 a script's `TypeVar` loses its default.
- A void attempt that is killed at a write may leave a file short that it had emptied. A 6 MB exception arrives abridged in a store of 12 MB.
- `tenure drain` fails if it cannot reach a single head that restarts. A local `init` starts its workers from an upgraded environment with no check of the build.
- `test_a_result_is_freed_once_its_readers_are_done` waits in vain if `tests/bugs/test_digest_stability.py` has run in the same process. CI runs the two apart.
