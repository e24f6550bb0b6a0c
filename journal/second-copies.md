# Second copies: on other machines when the owner cannot keep up, and none for the steps of a chain

This follows [doubted results](doubted-results.md) and [trusted results](trusted-results.md). The rules are in [the design](../docs/design/extra-copies.md).

## The problem

Every doubted result crossed its owner's link before it was ready, and stayed on its owner's disk. Behind 1 Gbit/s, chains of 10 MB ran at 12 tasks a second, against 839 for plain data.
That made doubt too dear to use widely, so results that needed it went without. QuantLib's second valuation in a process differs from its first by 2e-10, and a killed node failed such a job.
Four mechanisms made extra copies (precautions, mirrors, replicas and draining), with four requests, two answers, four ways to choose a node and three to notice that it had gone.

## Where the copy goes

| Option | Verdict |
|---|---|
| Always to another machine, as in a first trial: 1.2 s and not 19.5 s for 200 MB behind 100 Mbit/s | Rejected. Two machines that die together would lose results that survive today, even for a job whose driver is idle. |
| To the owner while its measured rate says that it keeps up | Not built. The rate is unknown when it matters most, at the first burst, and a slow source looks like a slow link. |
| **A race.** The owner has 250 ms, plus 1 ms a MB. Then another machine is asked too, and the first to have the copy counts. | Chosen. It needs no estimate, and a result waits for its owner for a bounded time. |

What the simulator and the first cases showed, in order:

- At first the link counted as behind as soon as a download was late, and the owner then fetched nothing for 2 s. In 1,500 seeds with `--doubts`, 6 lost a result as their nodes crashed together.
  In one, every link was as slow as the owner's, so going round it gained nothing, and its link lay idle for 0.7 s before the crash. Now the link is behind only once another machine has *won* the race,
  and the owner catches up after a lull of 250 ms. In 2,500 seeds, 5 then lost a result. That is the price of this design, under faults that crash most nodes at once.
- The other node's copy was freed once the owner had fetched its own. After the runner's death, readers then had only the owner's slow link, and took 20 s a value. It is now left as a spare.
- The owner's own download went on after it had lost the race, with up to 32 MiB in the way of the job's reads. It is now called off.

Room is a share, not a refusal: half of memory and a quarter of the disk's free room, counting all copies that the store may not drop. An earlier attempt at such a share lost 25 of 40 results on a cluster of one node
([R105](bugs/R105-copies-fill-the-driver.md)). So the share only chooses between the owner and another machine, and with no other the owner takes the copy. The disk's free room now respects `ulimit -f`.
A quota shows in no figure, so a disk that has filled counts as no larger than it then was, for 10 minutes.

## The steps of a chain

Copying each step to a neighbour would move 2 GB through TLS for the chains above, and the `held` shape below shows what that costs: a quarter of plain data's rate, where the goal was a third. But nobody will ever read those steps again.

| Option | Verdict |
|---|---|
| Make such a step ready with one copy, and accept any value from its rebuild | Not built. It needs a new exception to "one value" in the oracle and the guarantees. |
| **Leave it unready until its follower's outputs are safe.** | Chosen. Followers already wait for their leaders' outputs and are void without them, so no rule changes. |

It costs the room of the waiting steps, which is bounded by an eighth of the runner's store, and up to 1 s or 16 steps of work when a node dies.

## Native libraries and instances

A worker that loads an extension module off a short list has its verified results kept. The audit event for `import` names a file only then, so it costs nothing per task.
Importing NumPy, SciPy, pandas, Arrow, Dask or joblib here loads nothing off the list. Polars is off it, since its sums by group do vary. An unverified task is spared, because any rebuild of it is accepted.
That keeps the cost away from the Executor and joblib.

A cheaper design would be to run some task twice and compare. It is not as safe: QuantLib differs only after *other* work in the process, and a guess must not decide a value.
A library that is called through `ctypes` is not noticed. Its audit event also fires for `libc` and for the probes of `threadpoolctl`, and telling those apart would be a second list.

Every instance but a named tuple's is now doubted, which deleted the rule that read a class's methods.

## Cost

`acceptance/kept_results.py`: six nodes and a driver behind 1 Gbit/s, all on four shared cores, in a build without LTO. Results a second, the median of three, with the range.

| Shape | Before | Now | Plain data now | Bytes to the driver, before and now |
|---|---|---|---|---|
| `chains`: 20 chains of ten results of 10 MB | 12 (11 to 12) | 748 (335 to 819) | 606 | 101% and 0% |
| `held`: 60 results of 10 MB | 12 (12 to 12) | 159 (59 to 170) | 553 | 100% and 0% |
| `small`: 5,000 results of 8 kB | 4,829 (4,350 to 5,059) | 3,061 (2,860 to 3,125) | 8,523 | 120% and 120% |

An earlier run gave 897, 155 and 3,284. So the deferral is what meets the goal, and the race alone gives what `held` shows. The slowest run of `held` is probably the first, which finds out that the link is behind.
The bytes are counted only until the results are ready, and the owner fetches the held ones afterwards. Kept chains beat plain ones here, and the cause was not looked into.
The earlier build had LTO and this one had none, so `small` is better compared by its share of plain data's rate: 43% before, and 36% and 39% now. That loss was not traced.

In the simulator, plain seeds 0 to 4,000 pass. Of seeds 0 to 6,199 with `--doubts`, 13 lose a result to two machines that die together, and two fail, against one of seeds 1,200 to 6,199 before.
Both are `NoStarvation`, and lose nothing. In 3800 a held-back submitter's tasks are at the head of their job's line on a runner, and another submitter's task of that job waits behind them.
In 4523 a task that has raised waits for an earlier attempt on a silent node, with no copy involved. Both are open. The four new planted bugs have not been run.

## One mechanism

`TakeCopy` with a purpose replaces `Replicate`, `Adopt`, `TakeSecond` and `TakeMirror`. `requests.rs` has the one choice of a node and the one rule for a node that falls silent, and `store/taking.rs` the one routine that takes a copy.
What stays apart is *when* each purpose wants a copy. The core has grown all the same, by the race, the catching up, the handing on and the deferral.

Still unbounded in one step: `store/crowding.rs` lists a full store's second copies once a second, and `store/shares.rs` visits every mirror.

## Known issues

| Row | Now |
|---|---|
| R8, R13, R105, R120 | Closed. Their cases pass unchanged. |
| R124 | Closed, by `starts_no_task_while`, on real processes and in the simulator. |
| R10, and R14's sum that is divided by the cores | Limits, in the guarantees. No runtime can find them, and their cases pass with `keep=True`, which was added to them. |
| R14's rebuild that waits beside an idle node | Still open. It only costs time. |

## Tests that changed

| Test | Why, and what replaced it |
|---|---|
| `numbas_results_are_copied_only_if_it_is_parallel` | Removed with the special case. `test_what_is_kept` pins which libraries are kept. Numba's loss cases in `test_lineage.py` are unchanged. |
| `test_trust.py`: two dataclasses were trusted, and one was the trusted filling of each hiding place | They are now among the doubted, and a named tuple has their place. |
| `the_corpus_is_rebuilt_on_another_node`, `outcome_of_a_rebuild`, and the `fates` of `test_digest_stability.py` | Their workers load Polars, so everything would be kept, and they would pass without comparing anything. They ask whether the value is trusted, and force its rebuild with `keep=False` if so. Dataclasses have left the list of ordinary results. |
| `set hashed by address`, and `instances_of_the_scripts_own_class[rebuilt]` | They have instances, and now force their rebuilds with `keep=False`. |
| `a_withheld_output_is_not_used_if_that_third_driver_has_a_verdict_too` | It demanded one repeat in each of 12 timings. In 1 timing of 300 the driver reads the outcome before its own verdict, and rightly repeats nothing. Other random draws brought that one among the 12. It now goes on until 12 timings have seen the repeat, and allows at most one in any. |
| The oracle | `BothCopiesLost` and `TaskAwaitsCopies` are new exemptions. `TaskAwaitsInput` also covers a step that has run and waits for a later step's copy. |
