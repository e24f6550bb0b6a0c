# The documents, read against the code

A model that had written none of it read them at 9cc4dd78. Every verdict here is model-labelled. No test, simulation or check was run for it,
apart from the documents' own tests of links and rows, and the short programs named below.

## Where the documents disagreed

"Open" means that the promise stands, and that its page now names the row of [the known issues](../docs/known-issues.md) which breaks it.
"Corrected" means that a sentence described the design wrongly.

| No. | The claim | State |
|---|---|---|
| a1 | The guarantees list the bugs that break them. | Corrected. The list gives ids, and has gained known-14, known-19, tally-9 and L8. It has lost three cases that no longer have rows: a finished batch's items, a half-filled table, and a call behind another from its worker. |
| a2 | Every open bug is listed, with its test. | Already corrected to "its test if it has one". The odd path with `noexec` is in known-73, which the operator's page now names. |
| a3 | A node's death costs only time. | Open: known-14 and L8. |
| a4 | A held result can always be rebuilt, or is kept. | Open: known-3, known-4, known-7 and known-75. |
| a5 | A doubted result has a second copy before it is ready. | Open. With no room anywhere, `seconds::stop_waiting` makes it ready with one. The row known-3 lacked that case, and now has it. |
| a6 | "Kept" had two meanings. | Corrected in the glossary. |
| a7 | A result relies on a rebuild only if that would match. | Open: known-7. The guide also says that this assumes a deterministic task, as promise 1 does. |
| a8 | A fault leaves no spoiled file or half-filled table. | The table is fixed (known-35), except in an `Executor(1)`, which acts as one process. The file is open: known-19 and known-34. The changelog no longer says that 0.2.0 achieved it. |
| a9 | A silent driver loses no finished work. | Open: K92, K93 and the new docs-1. |
| a10 | Nothing passes through the head. | Corrected. It relays round a cut. |
| a11 | A backup may create no file. | Corrected. With `backup=True` it may create a draft (`Confinement::may_write`). |
| a12 | A task that only computes does not wait for a silent node. | Open: known-67. |
| a13 | The times of a lease. | Corrected to the code's 25.7 s and 11 s. |
| a14 | A drain rebuilds nothing, and few things hold it up. | The first is open: docs-1. The list of waits is corrected. R185 is fixed, and R188 is open. |
| a15 | A refused connection proves a death. | Corrected to what the design's page says. |
| a16 | A rebuild does not go back to a chain's start. | Corrected. It does if there was no room for a replica, which costs only time. |
| a17 | A failure on a sick node never counts. | Corrected. The job must first find the node to be sick. |
| a18 | A task has its caller's state. | Open: known-25, whose row now has the script's globals, and the new docs-2. |
| a19 | Pre-emption loses no work, and `logs` has every line. | Corrected. The first is true of CPUs, and the second within the bounds. |

known-78 was a1, a2 and a8.

## Bugs that had no row

None of these has a test that is expected to fail, and no fix was tried.

- **docs-1.** A silent driver's results are promised for 10 minutes. `RebuildAfterEviction` excuses their rebuild after a drain or a shortage of disk, and the guarantees except a slow disk and a driver with CPUs. This is from reading.
- **docs-2.** A node was started with `RATE=node`, and a script set `os.environ["RATE"] = "driver"` before `init`. Its task returned `node` with no error, in both of two runs, and had the driver's value of a variable that the node lacked.
  [W169](bugs/W169-surroundings-of-the-driver.md) chose that on purpose. But the rule is that a task has its caller's state or raises, and nodes that differ give different answers.
- **known-115** is in the next table.

## Limits and looser judges that followed a failing run

"Listed" means that the limit describes a bug that is still open, and that it has a row.

| Id | What it was | Verdict |
|---|---|---|
| known-94 | The check's promises were rewritten. | Gone. Both rules were already back, and B6 and B11 now have their sizes again. The check still judges less than those. The other old entries were not compared. |
| known-95 | A drain may exit with 1 under a sleeping task. | Justified. That is what `--drain-timeout` means, and the task must span all 30 s. |
| known-96 | Idle workers have 30 s from the head's return. | Justified. Only a head can tell that their driver is dead, and its tasks must still end within 30 s of the death. |
| known-97 | D4 skips every capped account. | **Can still hide a bug.** `Judge.progress` skips it even under its cap. |
| known-98 | K1 and A8 excused known bugs. | Gone from `check/feature_judge.py`. |
| known-99 | `BothCopiesLost` and `TaskAwaitsCopies`. | Listed: known-3 and known-68. |
| known-100 | Plain data that differs, and `wait`. | The first is listed: known-7. The second is gone (known-33). |
| known-101 | Three bugs became limits. | Listed: known-4, known-8 and known-64. **Passing tests still require the last two**, and none is expected to fail. |
| known-102 | A load behind a cut. | Listed: known-5. |
| known-103 | Partial files, appends, children, threads, and a driver's 24 s. | Listed: known-19, known-18, leads-8 and leads-9. The 24 s are justified, since without a lease two attempts would overlap. |
| known-104 | A process that has left its group. | Gone. A server that a finished task has left is listed: system-1. |
| known-105 | Milliseconds after a suspension. | Listed: known-34. |
| known-106 | The limits of several processes. | Listed and counted again: known-6, known-25, known-26, known-27 and known-37. known-24 is fixed, and values-26 and quants-1 to quants-4 have what is left. |
| known-107 | Half a table, and a subprocess that is signalled first. | The first is gone, as under a8. The second is listed: known-36. |
| known-108 | An actor's classes and keys. | Gone. Those calls raise `StateError`. |
| known-109 | Unbounded steps. | Listed: known-47. |
| known-110 | The actors' check of 10 s. | Justified. It excuses a caller that cannot reach its own driver, and an answer with a handle whose owner is out of reach and not known to be dead. The manual has both. |
| known-111 | `AccountAtCap`. | **Can still hide a bug.** `is_held_by_cap` excuses a capped job while any node is out of the head's reach, even one with no part of the cap. The guarantees allow less. |
| known-112 | `TaskAwaitsDisk`. | Justified. The only copy is on a disk that may recover, and the alternative is to lose it. |
| known-113 | The oracle's changes for four seeds. | Justified by [their record](seeds-and-exemptions.md). The oracle's code was not read again. |
| known-114 | A confined loser may read its cancelled child. | Justified. It holds only once the driver has read all that it wanted. |
| known-115 | A wait of 25 s in a fleet of over 256 nodes. | **It hid a wait at the fleet's intended size**, and now has a row. `MOST_RUNNERS_SWEPT` is still 256. |
| known-116 | 75 s more for tasks that freeze their nodes. | Justified. That is three leases, and only for `SIGSTOP`. |
| known-117 | The limit for a slow link. | Justified. Chains have 2 s less than at first. The stencil has 1 s more, since by default only a wait of 3.5 s is hedged. |
| known-118 | Two added waits, and `local` in tests of many calls. | The waits are justified, since each is for the test's own precondition. **The fixture `only_own_module_checked` still hides a cost** from 14 files of tests. The rows of known-72 have costs of that kind. |
| known-119 | Declarations for the acceptance programs. | Justified. The file names two variables that each process keeps for itself, and the changelog of 0.2.0 has that step. |

## The README, the guarantees and the changelog

These sentences were untrue too, and are corrected.

| Page | It said | In fact |
|---|---|---|
| README | A driver gets 83,000 tasks a second, and a call takes 0.16 ms. | The page of figures has neither. The README now quotes that page, and says which figures are of 0.2.0. |
| README | Tests that need root are skipped. | `make test` needs root. |
| Changelog | The history is unchanged. | It has version 2. |
| Changelog | Tasks raise after a change to a setting that a late import reads. | They do so only if a variable then differs. |
| Changelog | Dropped inputs outlast a damaged disk, and an inherited exception holds up no drain. | The first takes a mirror, and the second an exception with no handles. |
| Changelog | A named actor pauses when the head's machine is out of reach. | Its driver must be cut off too, and any head that may be leading counts. |
| Guarantees | All the clocks are in `timing.rs`. | Those of probes, cuts and overloads are elsewhere. |
| Guarantees | An inherited exception is abridged when its first owner dies. | It is now copied. |
| Guarantees | A `wait` goes on until a silent driver's verdict. | A worker's goes on until the task ends. |
| Guarantees | Workers are limited to 32, and 8 for each CPU. | New ones are already paced from half of that. |

**What was checked.**

- All three pages were read whole, against the known issues, and against the messages and the manual's changes of the 49 commits since e592424b. The core's changes in four of those commits were read.
- Their times and sizes were compared with the named constants of the core, the head, the node and the commands, where there is one.
- Short programs confirmed the README's example, and seven rows of the changelog's table: a late import, the script's generator, a caught timeout, a row from `map`, overlapping arrays,
  a listing beside a draft, and a generator's `timeout`. Another showed that four calls which append to a global return 1, 2, 3 and 4.
- Each scenario and test that the table of promises names exists.
- The operators' steps were compared with the units, the extras, the rule for secrets, the commands' options, and 0.2.0's reader of the history.

**What was not.** The other commits' code, and so most of the changelog's "Fixed", was compared only with the manual and some of the bugs' pages. No sentence about a fault was tried on real processes.
The README's counts and its list of known issues were left out, as was the page of figures.
