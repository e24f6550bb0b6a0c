# The simulator: what it checks, and what it has found

`crates/sim` runs the real `Node` and `Head` on a fake shell. It was written from the vocabulary and the
contract alone, before the core existed.

```
cargo run --release -p tenure-sim -- run --seeds 100000   # failures, and counts of the paths reached
cargo run --release -p tenure-sim -- replay SEED          # the story of the result at fault; --all for more
cargo run --release -p tenure-sim -- run --doubts         # the same plans, with doubted values
python3 crates/core/planted/plant.py simulator            # the table of planted bugs below
```

A seed costs about 5 ms of CPU. Its story changes whenever the core's timing does, so a bug is pinned by a
script in `crates/sim/tests/cases`, not by its seed.

## How it judges

There is no second evaluator to compute expected values. Each fake value names the result that it was made
for and the values that it was made from. So every read checks itself, and a value that reaches a reader
fixes its ancestors' values too. That is what catches a chain that ran ahead on a second value.

Promise 3 is checked for each result while jobs run, and again once the cluster has been at rest for 30 s
([exemptions](exemptions.md)).

Faults at random times seldom hit the microseconds in which a hand-off happens. In half the seeds a fault
lies in wait until a process is in the middle of something. Programs that give a result away and let go of
it mattered too: before they were added, 8,868 seeds missed the planted bug "a dead owner's covers end at
once", which now takes 83. Chance did not reach packs or trees either, so a quarter of the seeds add long chains and
then lose their values, and a twelfth add a broadcast with faults in the middle of it.

## Bugs that it found

| Where | What happened |
|---|---|
| owner | A task asked for an input before it was listed as waiting. If the input was corrupt, the task hung. |
| store | A copy that was checked in memory and then spilled was trusted on disk, and a reader saw rotten bytes. |
| runner | Assignments that a worker had already claimed were revoked again and again, until its `Done` arrived. |
| owner | A follower that ran for over 10 s outlasted the failure of its leader's rebuild, and restarted it for ever. |
| owner | A full store used up `max_retries`. |
| owner | With no limit on retries, a rebuild that always raised ran for ever. |
| cluster | A driver gave `OwnerLostError` for a live owner during the moment in which it redialled a healthy head. |
| client | `Retire` crossed a thread's last `Submit`, and the worker exited with a task that never ran. |
| client | A pickled name overtook its own `Submit`, and was refused as freed. |

## A million seeds

Seeds 0 to 999,999 were first run on commit 31cf45c, and 13 failed. In nine, a handle was already past saving,
as described below, and the oracle did not follow it from one task to the next. Another 600,000 on a later
core found three more. The seven were four bugs:

| Seeds | Bug |
|---|---|
| 405147, 798760, 922459 | A worker was shown `OwnerLostError` for a lapsed handle of its own driver, which had come back. It is now killed instead. |
| 929585 | A node that reconnected brought a new head its own count of another's silence, which the head added to itself. |
| 1179281, 1440749 | We had reasoned that a task cannot have read a handle that is still unfinished when it ends, so its recipe is safe. But it can pass the handle on. Rebuilt, it revived a value whose inner handles had gone. Such an output is now kept. |
| 1248013 | A head that had been paused went on vouching for a dead owner, so a driver waited 10.2 s. |

Seeds 3,000,000 to 3,999,999, on commit 0b19fc3, found six more. Three were the core's and three the oracle's.
We first took 3675000 for the same bug as 3432943, and it went on failing after that fix.

| Seed | Fault |
|---|---|
| 3432943 | A driver that came back had struck its peers off for good, so a result that only they held lapsed though its handle then came home. |
| 3287739 | A task finished while its worker was being killed for memory, and was blamed in place of the one that had begun after it. |
| 3417196 | A stray thread's call was taken for the child of a task that was about to be skipped, and was cancelled with it. |
| 3085665 | The oracle did not know that a silent node of unknown kind is taken for a driver, whose borrowings are retained. |
| 3404499 | The oracle judged a name's refusal when it arrived. Nobody held the result when it was asked for, and a rebuild revived it in between. |
| 3675000 | A long-freed name was loaded while its owner seemed dead. The oracle allowed `ObjectFreedError` for that, but the owner itself says `OwnerLostError`. |

Scripts now pin these, and each is also a planted bug, so that it is known to fail without its fix.

Seeds 6,000,000 to 6,999,999, on commit f50052c, gave one failure. In seed 6465227 a driver was cut off while no head was running, and an owner died
meanwhile. When the cut healed, a `Pong` that the owner had sent 6.6 s earlier arrived, and the driver began its
8 s again. The new head had not yet listened long enough for a verdict, so the read was still waiting after 10 s.
We had meant to put the time in the ping. That is not needed: with one ping outstanding for each peer, the sender
knows which is being answered. A watch now has two clocks. Any message restarts the one for suspicion, which costs
only time if it is wrong. The one for giving up moves only to when an answered ping was *sent*, and an answer that
is over 0.5 s old is followed by another ping. Timing only the `Pong` would not have done, since a held-up
`Located` comes ahead of it and ended the watch as well.

One excuse went with a fix. A name that was loaded while its owner seemed dead gave a live handle that the owner had
never heard of, so a driver that came back could free the result under it, and tasks that only carried it failed.
The oracle excused every such result from promise 2. The name now gives a dead handle, as one that was freed does,
and the excuse is gone. The price is that such a handle stays lost when the driver returns.

On real processes, `chaos.py` passed on seeds 201 to 220, of 120 s each, on commit 5ef3b80. None was run twice.

Seeds 20,000,000 to 22,499,999 were run on whatever the code then was, while it and the oracle were changing. Eight failed.

| Seed | Fault |
|---|---|
| 20196129 | A store asked about a copy, was told to free it, fetched it again and asked again, all behind a cut. The denial of the first question then removed the second copy. A flag on the copy could not tell the two questions apart, so rounds are now numbered. |
| 21346489 | The oracle's. A node was cut off for 5 s, the head was then paused for 13 s, and the node was cut off again before it woke. The head added the silences, which is a listed limit, but the oracle looked back only 10 s by the clock. It now looks back 10 s of the head's listening. Starting the count again after each pause would instead let a head that keeps stalling give no verdict at all. |
| 21409751 | A task had located a borrowed input, and waited 36 s for another. Meanwhile that input's owner died, and a handle inside it was freed. The task was sent all the same, and its worker was killed for the gap. It now fails unsent if there is a verdict. The death of a lone worker is not announced, and an attempt may wait on its runner, so the kill can still happen: it is the design's answer to a late holder, and the oracle now knows this way of being late. Asking again about every old answer would avoid some kills, but would have a long backlog ask over and over. |
| 21505580, 21511200, 21525805 | Found as soon as links could be slow. A `get` that had been told where a value was, and was downloading it from a third node, heard nothing of the owner's death until the download ended. It now asks after the owner each second, as one that has some results in hand does. |
| 22094387 | A deadlock. Two nodes had each rebuilt a value onto disk while downloading it from the other. A copy on disk is checked before it is served, and each check waited behind that node's own download. A download now ends once the copy is here. A unit test of the store pins it. |
| 22488942 | A rebuild raised eight times and then lost its worker once, and its reader was told of nine deaths. The two are now counted apart. |

One breach of promise 2 came from reading the oracle, and from no seed. A driver that came back retained its loans only
until each borrower had registered again. But a borrower may meanwhile have passed the handle to a third, which could not
ask to be listed. If that one was cut off for longer than the slack, the result was freed under it, and read as freed when
the handle came home. Loans are now retained for the whole hour, which costs recipes and disk, and no shared memory.
Retaining all that the driver held would also cover a handle that was on its way at the verdict, but that may be
millions of values for an hour. It [now retains](known-bugs.md) only what its attempts were given, which is enough.

### Six runs of a million

Each was on new seeds, and each failure was mended before the next run. Three were clean, the last two among them. At this rate
another million may well find something.

| Seeds from | Commit | Failures |
|---|---|---|
| 30,000,000 | 384d552 | **None** |
| 31,000,000 | 384d552 | Three rebuilt a value to save a download half a second (31603614, 31782216, 31856087). In 31218453 the oracle took for a leak the hold of a task that waited 30 s on a slow link. |
| 32,000,000 | 0461fb3 | Our fix for those three still trusted a predicted wait, which came from a few small downloads (32384827, 32690420). Making every download wait a second failed the test of a very slow link, so now one late download speaks for those behind it. In 32705731 **promise 4 was broken**, as in 6465227 but at the head: a dead owner's heartbeats arrived as a cut healed. A heartbeat now says how long it followed the last, and shows life only that much further. |
| 33,000,000 | 6aaff3d | The oracle's, in 33126183: a node of unknown kind, which the head had forgotten, was rightly taken for a driver. |
| 34,000,000 | 03ea180 | **None** |
| 35,000,000 | 76a5ab2 | **None**, with one excuse narrower |

`chaos.py` passed on seeds 301 to 320 on 384d552, and 401 to 420 on 6aaff3d, of 120 s each. None was run twice.

## Arrears and memory

Two rules of the core were out of its reach, and had only unit tests. The audit had found a bug in one.

- **A swamped node or head** goes round its connections in 0.1 to 8 s, reads four batches from each, and tells its core how
  far behind it is. Our first model read every connection at the end of a round. The head then heard nobody in between and
  took itself for cut off, which we reasoned would hide the rule under test. Now each connection has its own moment.
- **A worker that leaks** takes 1 to 200 GB a second, and the kernel kills it if its node does not. The alarm must come within
  0.2 s, must cost no other worker, and the error must name the right cause.

A fifth of the seeds have swamps, and an eighth have leaks. A tenth now lose the head for long while workers read from
owners that fall silent. A long outage alone misled 4 workers in 1,000 seeds, and with programs written for it, 97.

| Seed | Fault |
|---|---|
| 44286538, by reading on from it | A node that is behind counts no silence, so it never pinged. But its clock for giving up ran on. A driver with no head, 2 s behind, got **`OwnerLostError` for a healthy owner** whose task was merely long. It now pings after 1.2 s. To ping only when there is no head would be cheaper, but the head may go when the 8 s have already passed. |
| 3172, 44286538, 45114634 | A worker with no head waited for ever if its driver took a second to answer, since that counted as a break in their contact. A break is now 4 s. |
| 45124666 | The oracle's. A node whose welcome was lost is given tasks, but cannot ask its driver anything. |
| 45078241, 45226540, 45806305 | A worker that crashed as it was being killed for memory was reported as out of memory. We first blamed the model, and the third seed showed that the node should go by the exit. |
| 44313265, 45822705 | The simulator's. A pause put off the end of a round, and a run ended with a `Submit` still in its channel. |

Seeds 45,000,000 to 46,099,999 were run on eleven commits while the code was changing, and seven failed, all in these ways.
That is not a clean million. These came after:

| Seeds from | Commit | Failures |
|---|---|---|
| 50,000,000, a million | 5ffe0d1 | **A panic**, in 50240020. A read that had been given up rebuilt a result that nothing held, just as its recipe was packed. Unpacking then found the task still there. |
| 52,000,000, 1.4 million | eaa7c02 | The oracle's, in 52208503: an owner whose welcome was lost could not speak. |
| 54,000,000, a million | 6cc85fb | **None.** Yet our fix for the panic had let a read hang, which [a reader found](audit.md) and 2.4 million seeds had not. |
| 56,000,000, a million | 6dfd28f | **One**, [since fixed](exemptions.md#seed-56850916): 56850916. A worker was given a value whose owner had died 13 s before, with one of the worker's own freed handles inside. It is killed as too late before it can see the gap, as the protocol says. But the oracle excuses that only for a borrower. With the excuse widened, as a trial, the seed passes. |

`chaos.py` passed on seeds 421 to 440 on 5ffe0d1, 441 to 460 on 6cc85fb, and 461 to 470 on 6dfd28f. So did the five minutes of saturation on the first.

**Not mended.** An owner that is 10 s behind lets the slack run out while a new holder's word lies unread (44129284). That
worker is killed, as it is behind a cut. To stop the slack during arrears would spare it, but a node may be behind for
ever, and would then never free what the dead had held.

## What it excuses

[The guarantees](../docs/design/exemptions.md) list every exemption, and each run counts them.

It does not model `Want` and `Supply`, printing, or several heads, and a detour round a cut is only a cut
that ends after 2.2 s.

## Planted bugs

All 63 of `crates/core/planted/bugs.toml` were planted on commit f701e83, each alone, and all are found. Seeds run from 0.
32 name the scripted case or the election's test that must find them, and are not in the table. 4 others are too narrow
for 12,000 seeds. Two of those were missed when first tried, and their scripts were written for that reason. Two scripts
for arrears missed their bugs at first, and were sharpened. There are now 134, and [checks.md](checks.md#the-model-check-the-fuzzers-and-the-planted-bugs-at-fd43c985) has their last run.

| Planted bug | Seeds to find it | Found by |
|---|---|---|
| A runner sends its outcome without waiting to be listed | 2 | ErrorsHaveCause |
| A result is ready before its owner's node is listed for the handles inside | 2 | NeverFreedWhileHeld |
| A dead owner's covers end at once | 1680 | NeverFreedWhileHeld |
| A dead node's holds get no slack | 16 | NeverFreedWhileHeld |
| A dead node's holds get 40 s of slack | 16 | Reclaimed |
| A silent driver's loans are not retained | 189 | NeverFreedWhileHeld |
| Borrowers do not register again with a driver that is back | 902 | ErrorsHaveCause |
| A message from a dead incarnation is accepted | 23 | NoPanic |
| A message for an earlier incarnation is accepted | 15 | NoPanic |
| A dead driver's workers are not killed | 23 | ErrorsHaveCause |
| A rebuild's digest is not checked | 16 | RunsWithOneValue |
| A follower counts though its leader's output was not accepted | 179 | RunsWithOneValue |
| An output with a borrowed input is not kept | 3 | NoPanic |
| An output is not kept though its task could reach a borrowed handle | 946 | ReadsRight |
| A lost node uses up a retry | 3 | ErrorsHaveCause |
| A store does not report a download | 2 | NoLeftovers |
| A spilled copy is read where it lies | 135 | ReadsRight |
| A restore that failed its check is given to readers | 191 | ReadsRight |
| One wrong read costs a copy | 254 | ErrorsHaveCause |
| A value with no recipe is dropped while its disk is failing | 254 | ErrorsHaveCause |
| An upload does not pin its extent | 3 | MemorySafety |
| A head counts its own pause as the nodes' silence | 2 | NoFalseDeath |
| A driver with no head waits for ever for a dead owner | 2 | OwnerLossIsReported |
| A pack forgets that a value was seen | 2000 | RunsWithOneValue |
| A worker that is refused a handle is not killed | 7614 | NeverFreedWhileHeld |
| A dead submitter's outputs are never settled | 20 | NoLeftovers |
| A pack takes a recipe that another task descends from | 3 | PackedOnce |
| Memory: readings come no faster as the reserve nears | 66 | MemoryAlarm |
| Memory: the alarm is given while a worker is dying | 1115 | MemoryAlarm |
| Memory: a kill by the kernel is taken for a crash | 2591 | ErrorsHaveCause |
| A reader lets go of a value before it is listed for the handles inside | not in 12000 | `covers::a_value_is_held_until_its_reader_is_listed_for_the_handle_inside` |
| An attempt that died with its node gets no slack | not in 12000 | `covers::what_only_an_attempt_covered_at_a_drivers_verdict_is_there_for_a_borrower_that_comes_late` |
| Word of a rejoin is not passed on | not in 12000 | `found::an_owner_on_a_node_that_has_rejoined_is_not_taken_for_lost` |
| A late answer to a ping counts as fresh | not in 12000 | `found::an_answer_that_a_cut_held_up_does_not_delay_word_of_a_lost_owner` |
