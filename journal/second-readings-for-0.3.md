# Second readings for 0.3

A model that wrote none of these changes tried to refute each. Its verdicts are model-labelled. It read code, records and documents, and ran none of the tests.

## The slow disk in the test of a paused driver: accepted

`kept_results_outlive_a_pause_of_their_driver_for_30_s_though_disks_are_slow` slowed its disks with `strace`. It now preloads a library that delays the same call.

- **The old test was wrong.** It meant to delay only writes, and [was measured](bugs/scale-1-slow-disks.md#why-that-test-once-timed-out) to stop the nodes at every system call. Its timeout came in a read before the fault.
- **The new test is as strict about its subject.** The delay, the workload, the pause and the limits are the same. The store writes with `write_all_at`, and the native module takes `pwrite64` from the C library, so the delay applies.
  The author saw the new test lose 684 of 1,000 results with the fix taken out.
- **Two things remain.** That the tracer caused the earlier timeout is inferred, and was not reproduced. And nothing asserts that the delay applied, so the test would pass for no reason if the store began to write in another way.

## The judge's excuse for an actor's death: accepted in part

In seed 9101 of `actors_drivers`, a driver was deaf for 10.0 s and, 0.4 s later, mute for 14.0 s. Its actor died. The judge was changed to allow that, by counting silences less than 0.5 s apart as one.

- **One unbroken silence of 24 s may end an actor.** The guarantees of b2aa64cc say that such a driver loses its running tasks, and the head declares it dead after 19 s.
- **Two silences with a gap may not.** The head's log has no verdict on that driver, though the head was giving verdicts at the time. So the driver was not silent for even 19 s, and each of its two silences was within the 15 s that cost a driver nothing.
- **This is the open bug [known-60](bugs/known-60-two-late-answers.md)**, "stalls for 14 s twice in a row", which b2aa64cc lists as a bug too. The check's own rule is that a known bug excuses nothing.
  The run also shows that the row understates its harm: an actor with no restart loses its state.
- The joining was later moved into `Judge.silent`, where it loosens every rule that asks how long a member was silent.

## A relaunch and a database server: accepted

The proof is for the part of nights-51 and nights-52 that concerns a server behind a socket.

A script sends `call prepare()` to a server, and then checkpoints a task that reads a price and books a row. It is killed once that name is saved, and is relaunched.
In history A, `prepare` empties the bookings and loads new prices. In history B, it only checks that the tables exist. The job cannot read its body, and both answer "ok".
The runtime sees the same code and bytes in both. A is right only if the task runs again, and B only if it does not.

| Attempt to refute it | Why that fails |
|---|---|
| Run every such task again, since promise 5 allows a repeat. | B then has a doubled total in every relaunch, and no job that reads a database can resume. |
| Refuse the relaunch. | B is an ordinary program. |
| Ask the server what has changed. | The runtime knows neither its protocol nor its credentials, and both histories may have other writers. |
| Read the statements that the script sends. | That could catch a plain `DELETE` for known protocols, but not this script. |

So no runtime is right for every server. The proof does not show that none could notice a plain `DELETE`. It does not cover SQLite or local files, which stay bugs.

## Three tests of a handle that was unpickled in a silence: accepted

de5339a8 made a driver load such a handle's name again at each use. The reader of this section and the next is the one who ran the recorded check.

- **`test_a_freed_name_that_is_loaded_while_its_owner_seems_dead_fails_no_carrier` was wrong.** It demanded an `OwnerLostError` for ever from a live owner, where the contract gives `ObjectFreedError`. It now demands the latter, with the same fault and timing.
- **The tests behind a cut and with a suspended owner are as strict as before.** Each now also accepts an `ObjectFreedError`, but only with words that are given to a handle which never had a hold. A result that was freed under a live handle has other words, and still fails both.
- **One thing remains.** Those two still accept the old `OwnerLostError`, so only the first test would notice if record-51 came back.

## The retries of a simulated method that ends its own actor: accepted

e532f77b gives four retries, in place of unlimited ones, to a simulated method whose descendant kills or crashes.

- **The old plan was wrong.** A method calls its own actor, and that new call crashes the process on its first run. The method is retried, and makes another new call. With unlimited retries and restarts no runtime can end that.
- **The change draws no random number**, so each seed keeps its faults and its other steps. The oracle is unchanged.
- **It is wider than it need be.** The limit also applies if the descendant that crashes is an ordinary task, or a call of another actor. Such plans could have ended, and no longer test unlimited retries. Methods with no such descendant still do.
- Only seed 81000467 was traced to this cause. The other three are said to show the same endless retries.

## The order of a set (caller-71): refuted for the row

The reader of this section is the one who timed the release. It read [the proof](what-caches-and-guards-use.md) and the row's two tests, and ran nothing.

- **The row stays a bug.** Both of its tests pop from `set(range(8))`, and the proof itself grants that a runtime could copy that set's table and the place of its last `pop`.
- **A true error is possible too.** The place of the last `pop` moves only if the caller has popped, and it moves in the worker only if the task pops. A runtime could raise when both have happened, and would never refuse a program that only loops.
- **The proof does not hold for strings.** Their hashes differ only because the processes have different secrets. Under `tenure submit` both already have `PYTHONHASHSEED=0`, so the worker could have the caller's table.
- **It holds for a loop over objects that are hashed by address,** on another machine. That narrower case could be listed as a limit.

## The check of waits for a twin: wrong before, and a little less strict now

Commit 79176360 counts an original's run as its twin's. The reader did not replay its two seeds, 82000154 and 82000517.

- **The old check was wrong.** A twin that takes its original's value has no run, a `wait` rightly returns it, and a later rebuild is its first run.
- **That commit is not quite as strict.** It counts starts. If the original starts, its owner dies, and the twin must run itself, then a `wait` that returned the twin early is no longer reported.
  The reader proposed to count an original's run only once it has finished or failed.
- **44a0aa73 landed with that rule, and is accepted.** An early return is still unseen if the original has finished and the twin has yet to get its value. A plain task that is retried has the same gap.

## The last changes, on real processes

A model that wrote none of the changes after 17f5ee15 ran programs of its own against them. It wrote the fixes of `imap`, the actor's class and the queue, so [another read those](#the-changes-that-had-no-reader).

| Change | Find | Outcome |
|---|---|---|
| `imap` (c681f221), 17 programs beside the standard pool | A global that only the items' methods use had its later value, with no error: 6,502 in place of 132. | A list's or tuple's objects are now packed at the call, which also narrows ray-81. For another iterable it stays open as ray-83. |
| Assigning to an actor's class (c5d6d6bd), 17 programs | `Desk.start = lambda: ...` raised. `mock.patch.object` of a method raised, and its clean-up then deleted the real method. | Only `%autoreload` is refused now. A lock that is assigned to the class still fails to pickle, as in a plain class. |
| Streams and the recursion limit (95bb846b), 15 programs | The limit was put back after a `per_worker` builder, and beside a flag on `sys`, so later tasks raised `RecursionError`. | Its author mended both, and they now pass. |
| `%autoreload` (f579eedf), 12 edits of 12 uses in two modes | What `options` had made of a class missed one edit of a class attribute. | A plain class that the notebook has imported misses the same edit, so that is IPython's doing. |
| Handles revived in place (de5339a8), six uses after a pause of the owner | A task whose function has the handle as a global still raises `OwnerLostError` once the owner is back. | Reported, and not mended. Eight threads, an actor's argument, `await`, `map` and `put` were right, and kept their values after the owner let go. |
| The timeline (9b2b1495), one job with a crash on one node | None. Downloads were not tried. | |
| QuantLib 1.36 and 1.44 (8ad64ba7), seven steps each | None. Tasks had the driver's date, and a holiday that differed raised `StateError`. | |
| Relaunches (7ec0051a), five crashes beside a rewritten file or an SQLite table | None. Totals were right, and only stale names ran again. | |

The other changes to the Python layer were at most read. No program was run at 17f5ee15, so what worked there is inferred from the changes.

For ray-83, comparing all globals with those at the call was rejected on paper. It would miss changes in place, and would refuse items whose constructor counts in a global.

### The queue

The fault check found that a `Queue` lost items while its node and the head were silent. A read raised the provisional error and left its call pending, and a repeated `put` was added nine times.

| Try | Outcome |
|---|---|
| Read a pending call again | Mends `get` and `put`. They now wait through a silence, even beyond their `timeout`. A read that was cancelled after 10 s still lost its item. |
| Give `give_back` retries | A wrong guess. That call is not withdrawn. With no head it fails on its argument's provisional error. |
| **Also pass the handle inside a list, in a second call** | Chosen. The actor reads it, and so waits. The first call stays, since only it keeps the item ahead of the reader's next `get`. |

## The changes that had no reader

A model that wrote none of these five read each, and ran one program against each. It injected no fault. It wrote the fixes in this section, which have had no second reader.

| Change | Verdict | Evidence |
|---|---|---|
| The queue (1a9e4fb5) | Accepted | The suspicion was that both calls would give an item back. Three readers cancelled 485 reads of 1,200 numbers, arrays and handles, and each item arrived once. |
| `imap` and an actor's class (907f44bf) | Accepted | A list's objects kept the state of their call, though a dict and an array changed in place and other calls came between. Methods that were replaced or added reached only later actors. |
| `adopt` (6d4001d9) | Refuted in part, and mended | A table that the driver loads still got `local` if only a third module read it, and the job printed 1, 2, 3 in place of 11, 21, 31. The rule asked for a read, and looked in just two files. It no longer asks, so a counter that nothing reads may now get `send`, and a worker for each of its values. |
| Guards (bb969560) | Accepted, with a cost | The change can only add guards, so it decides no value. Eight tasks that set a year and pass it on took eight workers if it began as `None`, and one if it began as 2000 (state-84). |
| Relaunches (7ec0051a) | Accepted, with a cost | No wrong value was found. A plain task read a file with the launch's time, and the relaunch loaded none of four unrelated names (state-83). |

**ray-83 is narrower.** `imap` now takes checksums of the variables that the methods of the script's classes use, and raises if a later chunk carries one that has changed. That reads those variables once for each `imap` over an iterator.
To compare every variable would close the row, and would refuse the ordinary generator whose objects count or draw in their constructor.

**caller-71 stays.** To raise takes the place of a set's last `pop`, which only CPython's private layout has. The digests, the quick check and the undo would each have to handle it, which is no rule of a few lines.

## The last four changes

A model that wrote none of these read each, and changed no product code.

### A silent node's copy (e8f32f5b): accepted, with a small cost

- **No needed copy was found to be dropped.** The silent node's copy becomes a spare only after another node has taken one. A store may evict that spare later.
- **No storm or lasting leak was found.** Six scripted cases with no head passed the oracle in 12 timings each. They had four deaths in turn, a node that returns before two deaths, no third node (twice), a release after a replacement, and six pauses of 10 s.
  The pauses took 95 to 133 requests for 20 values, against 19 with no fault, and at most 43 downloads in all. These cases were not kept. Nothing ran on real processes or in a large fleet.
- **The commit sets off the failure of seed 82000443, through an older rule (state-85).** `churn.rs` replaces a suspect's replicas, also of values that have been parked, and a new replica arrives in memory.

The seed was replayed three times on a scratch copy, for diagnosis only. The repository's oracle is unchanged, and the seed still fails.

| Change to the copy | Outcome |
|---|---|
| A late value is printed, and does not stop the run. | Six replicas, of 500 kB in all, were in memory at the audits from 132 to 134 s, and at no later one. Every other check passed to the end. |
| The same, and the new pings stop at 127 s, just before that node dies. | No value was late, and every check passed. |
| That check of memory is left out. | Every other check passed, to 627 s. |

So the earlier failure hides no loss in this seed. The run differs from the one that lost a value, so it does not confirm the mend either. Only the scripted cases do.

### Three changes to the Python layer

| Change | Verdict | Evidence |
|---|---|---|
| Classes with no `__module__` (3d9f5b9d) | Accepted, from reading | Each changed expression has its old value wherever the old one did not raise, so no stored digest changes. |
| `imap` (99be1ef8) | Accepted, with a false error | It can only raise, so it decides no value. A redefined helper and a replaced method both raise. But a generator that filters its objects by a method which fills a cache now raises too, and was right just before this commit. That is a new case of ray-81. |
| `adopt` (27e145ce) | Accepted, from reading | The change only turns `local` into `send` or into a question, and neither hides the driver's value from a task. |
