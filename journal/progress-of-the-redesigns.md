# Progress at 68729a50

This is the end of the first of four stages after b2aa64cc. It built the three redesigns, and shortened CI. Kinds, verdicts and reviews are model-labelled.

**No issue meets its "Done when" yet, and speed work must still wait.**

| Kind | At b2aa64cc | Now |
|---|---|---|
| Lost data | 25 | 6 |
| Wrong answers | 56 | 21 |
| Crashes and hangs | 10 | 10 |
| Errors in a sound program | 50 | 51 |
| Waits and leaks | 55 | 55 |

Part of that fall is a move. [The limits](../docs/limits.md) have 21 rows, each with a proof that somebody else tried to refute. Two proofs were refuted, and five stood only in part, so those bugs keep their rows.
Only the losses and wrong answers were gone through row by row. Other rows may describe code that has been replaced.

## What landed

| Issue | Landed | Not done |
|---|---|---|
| 83 | Mechanisms A to D, stalled waits, unanswered loads, no hedges, and 2,000 actors on 20 nodes | Actors in the main simulator, 100,000 clean seeds, known-47, the cost of reclaiming, the owed model checks and planted bugs, and a recorded check |
| 84 | The fork oracle, undoing in place, memos, one namespace, each task's random stream, rule 1a and `tenure adopt` | One mechanism for "has this changed?", the pools' own rules, `_per_worker`'s deletions, and any comparison with Ray |
| 85 | Dormant tasks, no replayed changes, version 3, real exits, plain drafts, and records that outlive their head | known-6, known-36, known-38, callers-8, attempts-4, and half of system-1 |
| 86 | A build of 1.5 minutes, and CI in about 18 minutes, where it took 40 | 15 minutes, three runs in a row, three slow scenarios, and one harness |

**The seeds that "freed a held result", 42001035 and 42007823, were the oracle's mistake.** The owner had retained the value. [The failing seeds](failing-seeds.md) has the trace, and [a second reader](review-of-the-core.md) found the correction broader than it need be.

## What got worse

**The code grew, where each issue asks that it shrink.** The guesses that the designs name were deleted, but their replacements are larger.

| Lines | At b2aa64cc | Now | Goal |
|---|---|---|---|
| `python/tenure` | 50,023 | 53,423 | |
| The nine packages of the task model | 29,189 | 31,745 | 4,000 fewer |
| `_resume` and `_worker` | 8,796 | 9,036 | 2,500 fewer |
| `crates/core` | 59,313 | 59,939 | |

- **New silent faults.** exits-41 loses a task's file. draws-2, part of draws-3, and ledger-42 give wrong answers. An actor that catches a real death, or the loss of another job's driver, now has its fallback count, where b2aa64cc raised (fallback-1 and keeping-6).
- **A new hang,** calls-4.
- **New refusals of sound programs.** The likeliest is exits-42: a job with any exit handler of its own fails at `shutdown` after a lost node. That is the decided rule, and it should be weighed again before spot nodes. The others are seeds-7, names-3, ledger-43 and resume-44.
- **Three kinds of name in runs of versions 1 and 2 are computed again,** though b2aa64cc loaded them (resume-43). That misses the requirement that every such name still resumes. The earlier samples load all that they did.
- **New costs.** A cache in the script that is not a memo costs a worker for each task and item (ledger-44). A very slow link costs 20 s, and not 4 s (seeds-6). Empty tasks fell from 90,100 a second to 62,500, and a batch's item takes 2.6 times as long. The main job is unchanged at 21.2 s, and pipelined calls of an actor rose from 46,300 a second to 56,600. [Those figures](costs-of-the-redesigns.md) are medians of three runs. No change was timed against its own parent, and 113c2480 was not timed.
- **Looser tests.** Three limits in the simulator's `laggards.rs` are 20 s longer, two tests of loaded names accept a dead handle, and the 10 s check of the actors' simulator is less strict. The second readings of [the core](review-of-the-core.md) and of [calls](review-of-actors-calls.md) list them. One lost assertion is restored. The control of a suspended machine's load still accepts a dead handle, and two corrections of the oracle are broader than their seeds need. Two checks of the actors' simulator were changed for seeds 287 and 1502, and nobody has confirmed the second.

## Checks

| Check | Result |
|---|---|
| The full CI on 0126db2e | It took 20:43, and had 56 failures. |
| The full CI on 8b50eeaf | It took 18:24, and had one failure, a wrong value in `test_orders_of_builds.py`. A builder's change to a class that came with it was undone as the task's. ee5f30ce mends that. The 34 scenarios and the chaos run passed in both. |
| The full CI on edddf5de | It took 18:06, and had one failure, in `test_tasks_of_silent_launches.py`: a worker seemed to outlive its launch. The likely cause is a reused process id, since the machine's ids had come round to that range in those 26 s. That is not proved. The file's tests now compare the time of the start too. A second reader found them as strict as before. |
| The commit after that | **No full run of this stage passed, and there was no time for a fourth.** This commit changes only that test file and this page, and only that file and the checks of the documents were run on it. Other tests still know a process by its id alone. |
| The outside fork oracle | 88 of 400 calls differed at b2aa64cc, and none of 1,600 after the namespace and the undo. 13 raised. |
| The project's long oracle, seed 2 | Of 18,836 calls, 5 were wrong and 2 hung. Both causes were mended, and only 1,100 calls were run again. The `Executor`'s script is an open case, and was left out. |
| 23 of the ordinary programs | 21 ran unchanged, and the other two after `adopt --write`. They were single runs, on two commits. Of the checkouts, only `holidays` was run, and it needed `adopt`. |
| The trial's nightly job | It is right unchanged, but took 73 s under `adopt`. With the two lines that `adopt` wrote it took 7.6 s, and a plain loop takes 8.4 s. |
| New seeds of the simulator | Of 17,600, 13 failed. Three are fixed, one of them a loss, and ten are waits. |

These seeds still fail, as of 01d2fc6b. Plain: 42001129, 42007758, 42011414, 42015683, 42016060, 43000557, 43004914, 44257, 48414 and 80651. With `--writers`: 42221 and 45653. With `--generators`: 678, 2792, 42680 and 43031. With `--small-drivers`: 43000366, 43000505 and 43000759, among others.

**Each mechanism was tried only by another of its stage's authors,** for less than the 30 minutes that it should get, and mostly with no faults. The mends that followed have had no tester. Nobody tried `tenure adopt` or rule 1a. No cluster was borrowed.
Several new rows have no test: calls-1 and 3, keeping-6, desk-2, system-1, and the new costs and refusals. Not every new test was seen to fail first. Nobody has read the last form of `a_thread_takes_back_during_a_pickle`, and the changed fault tests of saved runs were not confirmed one by one.

66 test functions have gone. Each design's entry names those of its subject, or their files, and its second reading judges them. Three of the runner's went with its old order and its pinning of cores, and nine test the new rules.
The runner's changes had a second reader. Three matrices with no faults now run a third of their cases, each `by_version` case runs on 3.11 and one later Python, and the scenarios run beside the queue with their limits unchanged. One case, `from_3_13_a_type_variable_keeps_its_default`, so runs only in `make test-whole`.

## Stored formats

Version 3 of saved runs began in 95e79cfb. Its samples are in d06921d9 and 996c1cdd. The history is unchanged.

## Next

1. Give each redesign a new tester, with faults. Record actors, generators and nested tasks against the promises.
2. Close the regressions above, and then the other losses and wrong answers. known-14 needs the hand-over.
3. Delete the second walkers and the second readers of bytecode.

The lists below are each part's own.

### Actors' calls

- Actors are not in the main simulator.
- The actors' simulator: its new checks were never shown to fail on planted bugs; any earlier verdict on a node excuses a failed call or a second process under a name; nothing requires a refusal at a fence (about 1 seed in 100 has one).
- Saved heads' state of b2aa64cc: the records' encodings are unchanged, but no test opens a sample. A roster of another build is ignored by its fingerprint, as before.

### The rest of the core

- The two planted bugs that were changed were never seen to be caught: that run timed out.
- known-47, the cost of reclaiming ten million results, the breaches of the 30 s, the owed model checks and planted bugs: not started.
- `crashes_spare_their_neighbours` passed once (38 s); the cause of its timeouts was not found.
- seeds-1 and seeds-2 can be fixed, and were not tried.
- A program that fills a cluster of several nodes with doubted results used to finish, and now waits 270 s and fails. `idle_cluster_stops_writing` needed a `timeout` for that.
- Looser tests (listed in journal/no-hedges.md and unanswered-loads.md): three time limits in laggards.rs are 20 s longer, and two tests of loaded names accept a dead handle. Both follow deletions that the design ordered.

### Undoing and caches

1. Delete `_per_worker/ties.py`, `edits.py`, `definitions.py`. They take a builder's changes to the script back and make them again; the ledger can only undo. Either give the ledger a redo, or treat those changes as `process.py` treats modules'.
2. `Watch`, `Checksums` and `Version` (the caller's side) are still separate from the ledger.
3. An Executor's script globals, and the calls of a pool's `map` in one task.
4. Common caches that are not the two shapes (`CACHE.get`, `try/except KeyError`, an `init()` whose variable others read) cost a worker per task and per batch item, also in the script, where they were free. A large batch of those fans out into many blocked workers; that was tried with only 12 items.
5. Any exit handler or live `__del__` in the job turns every undo into a new worker.
6. draws-2: a cached function with an effect runs again after its entry is dropped; and guards that `guards.py` misses.
7. ledger-42: refuse a task that has both changed something and used an older entry, and run it with the cache emptied.

### The script's namespace

1. names-1: join or refuse a view of a global array (`shared_parts.find` compares objects, not memory).
2. callers-12, the order of a returned set: store each item's own pickle in a part (journal/bugs/callers-12).
3. The pools are only half done. Values that pools' calls read use `arrivals`, but `_connectors/script` (1,160 lines) still has its own rules. Rule 9 would refuse pools whose calls keep state, which the guide allows.
4. The cost above: each load digests its class and variables, and the driver takes a `Version` of each. A handle with no record (an actor's answer, a batch's or generator's item) makes a call check every variable that stored code may mention. With a 200,000-entry table and a 40 MB array, such a call took 0.19 ms against 0.03 ms (one run, on a kernel that can watch pages; elsewhere it reads them).
5. An async or threaded actor refuses overlapping lambdas with different globals, which worked before, and that depends on timing.
6. The changed test `a_thread_takes_back_during_a_pickle` was read by a second reader, and changed again on that advice; nobody has read that last version.
7. ledger-43 is a false error: a memo with mutable entries that only a value brings counts as changed under rule 6. The ledger now watches brought globals, so Script.changes_in could ask changes_of_the_task for those too, in place of has_only_constants. Not tried.

### Random numbers and imports

2. draws-2, draws-3, draws-1; `executors-script` in the oracle; then the whole 20,000 calls on one commit.
3. Rule 7: a task whose worker dies at random draws the same numbers at each retry (seed from the count of attempts). A batch in which only some items draw may not be rebuilt alike if it is split differently. `replay` does not repeat a task's stream. An unseeded generator in the SCRIPT, or inside another object of a module, still raises. PyTorch's generator has no stream of its own.
4. Rule 8's counters and first-use seeds are a bytecode guess (`draws/seed_sites.py`); a miss gives every task the fork's, and so the same, numbers. It misses a counter that any function assigns, and seeds for other libraries. A call of a pool's `map` is checked per task, not per item.
5. Rule 1a: lists are taken only as permutations. A script function other than the running `main` that mentions a run id still makes it raise. `holidays` calendars and jinja2's environment have no built-in declaration.
6. `adopt` was run on only one of the five checkout cases. It cannot tell whether the driver has changed an unreadable object. Errors do not mention it yet.
7. `data_flow.py` and the ledger's `bytecode.steps_of` are two readers of instructions, and `draws/watched.py` walks what the ledger walks. Each pair should become one.

### Saved runs

1. exits-41: `NativeFiles` must say which paths existed before native code removed them, with their age. Then resume-44 and the cost of functions that prepare their tasks' files. Skipping a function whose only effects are files that are still there would mend both, but changes rule 1.
2. resume-42, stems-1, relaunch-11, changes-1.
3. Dormant tasks are not in the simulator.
4. The first launch does not warn that a relaunch would be refused.
5. `written_paths` and `old_formats.only_computes` still guess from code.
6. A script whose job's storage is away at `init` saves nothing to its own run until that is back.

### Workers' ends and files

1. exits-41: `_resume/effects.py` does not see native removals (`NativeFiles.note_writes` has them as `Destroy`, but a gone file has no checksum) or `os.truncate` on a descriptor.
2. system-1's other half: `Launch` should kill its script once it has neither renewed its lease nor heard from a standby for the length of a lease.
3. known-6, known-38, callers-8, known-36: see journal/guards-that-stay-partial.md and side-effects-of-lost-attempts.md.
4. Weak spots of the worker's end, none with a test:
   - A job with any handler of its own, even `atexit.register(connection.close)`, or a live object with its own `__del__`, fails at `shutdown` after any crash or lost node. That is the decided rule; it will be met on spot nodes.
   - Such a job's changes to modules cost a worker each, since `leftovers.has_exit_work` can no longer tell what a handler refers to.
   - A script class with `__del__` that a later function brings is found up to 1 s late (longer in a large heap), so a crash just then is not reported.
   - Native destructors, in `Py_FinalizeEx`, run with no guard. Nor does the driver's guard see native code. A task's own early handler may still run `rm`.
   - Libraries' exit work is cut off after 5 s at a job's end with no error. An import's non-daemon thread is not waited for at a job's end.
   - A task's own handler can be ended for a later task's time limit while it holds a lock; that shows as a loss after 20 s.
   - The listing check of drafts sees nothing if inotify is refused. The low-memory branch for lingering workers has no test.

### CI

1. CI is CPU-bound, with no hot spot. To reach 15 minutes: `import tenure` (145 ms, about 2.7 times a case), `none_hash.fix` (78 ms for each fork server; it would be nearly free before the package is imported), the Rust tests (45 CPU minutes at opt-level 1; try 2), and fewer tests.
2. `rolling_restart`, `spot_churn`, `task_stalls_its_machine`: cause found, not fixed. Every worker imports all modules that filled a registry (`kit.SCENARIOS`) that no task reads: 1.64 CPU s against 0.21.
3. Sharing clusters between cases was not built. Item 4 of issue 86 is untouched.
4. Untested: a whole run on 2 cores; `make wheel` with the `dist` profile; `make test-whole`; a `pip install .` timing (same build as `make install`).
5. Risks: pid_max is 32,768 here and wraps within a minute in a run, so a test that looks at a long-dead pid could flake. CI no longer covers a Python with a shared libpython. conda's patch versions are not pinned.
6. `launch._keep_files` swallows a permanent failure to save without telling the user.
7. `RUSTC_BOOTSTRAP=1` was once set to print cargo's unit graph, which stable cargo refuses without it. Nothing was built with it.
8. A `by_version` test that needs one later Python may fall into the third of another and be skipped there, so it runs only in `make test-whole`. Mend: keep cases with a `skipif` mark in every third (`is_in_sample`, tests/runner/selection.py).
9. Empty tasks are 31% slower and batch items 2.6 times as slow as at b2aa64cc; the cause is not traced.
