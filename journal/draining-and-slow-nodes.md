# Draining, and nodes that are merely slow

## Draining

`docs/operating.md` says what it does, and `docs/protocol.md` how. Three decisions:

- **A drained node waits for each submitter's `Farewell`.** Its goodbye goes through the head, and could overtake
  its last outcome, whose task would then run again. I found this by reading, not from a failure.
- **`tenure drain` has no time limit, and SIGTERM has.** An operator is there to be told what the node waits for.
  A service manager is not, and will send SIGKILL.
- **`tenure down` and the Slurm script now send SIGINT**, since a cluster that is ending has nobody to hand over to.
  The systemd unit restarts a node only on failure, or it would undo a drain.
- **Both units were tried under systemd 252**, as the first process of namespaces of its own, installed as the
  operator's page says. `systemctl stop` waited 3 s for a running task and nothing ran twice, and gave up on a long one
  at 30 s. A killed node and a killed head came back, and a drained node stayed away. So did one that SIGHUP had
  killed, until the unit said otherwise. No memory controller was at hand, so `OOMPolicy` is untried.

The simulator drains nodes among its other faults, and in a tenth of its seeds does nothing else. My first rule
for those, that no task runs twice, failed on 10 seeds of 3,000, and 8 of them had no drain at all: a task that
has run ahead of its leader is sometimes run again. The rule is now that nothing is rebuilt, and scripted cases
check that nothing runs twice. Over 40,000 seeds, with 19,500 drains completed, it found no fault in draining. Two
seeds failed, and in both I changed the checker:

- It counted a draining node as able to run a pending task, and so expected that task's handle to be freed.
- With no drain, a task ran twice on one node, and the `Free` for the first output removed the identical second.
  That costs a rebuild, as `node/messages.rs` allows. It is not fixed, and the rule excuses such runs.

Not handled: a result that a worker owns cannot move, so it holds its node until it is dropped. A drain cannot be
called off.

## Slow nodes

[Backup attempts](backup-attempts.md) have since replaced `paces.rs` and `stalls.rs`.

`acceptance/laggards.py` runs 12 rounds of 40 tasks of 0.1 s, each with a 1 MiB output, on five nodes of two CPUs.
In `chains` a task reads its own predecessor, and in `stencil` its neighbour's too. The job takes 5.2 s with all
five well, and 6.3 s with four, which is the figure to match. Each cell is one run, in seconds.

| The fifth node | chains, before | after | stencil, before | after |
|---|---|---|---|---|
| 2.5 times slower | 6.2 | 6.3 | 6.5 | 6.1 |
| 10 times slower | 6.3 | 6.3 | 6.4 | 6.5 |
| 100 times slower | over 100 | 21.3 | 31.4 | 21.6 |
| Stopped for 0.45 s in every 0.5 s | 9.6 | 6.3 | 6.9 | 6.3 |
| Each read or write of its disk takes 0.1 s | 5.8 | 5.6 | 8.5 | 7.8 (11.6 in one earlier run) |
| A link of 1 MB/s | 10.1 | 10.1 | 34.3 | 19.1 (25 in two earlier runs) |

At most 5 of the 480 tasks ran twice in any run. There were three faults in `placement/paces.rs`:

- A late attempt added one to a node's score, and a timely one took one off, so a node that was slow by fits never
  scored. Now a third of attempts being late is enough.
- It took four late attempts, however late. Two that are each over ten times the mean, and a second more, now do.
- An attempt counted as late only if another node had been on time meanwhile. Once the others had finished the
  rest of the job, that never happened again.

I guessed that a worker's first attempts went uncounted because they had blocked on a read, and wrote a fix that
changed nothing. They are left out on purpose, since they may have imports to do.

### Very slow nodes

That left two cases. Traces showed what the job was waiting for at its end:

- **A very slow CPU:** its first attempts, since a node was judged only by attempts that had ended.
- **A very slow link:** outputs that its node had made on time, and that then crawled out one after another.

`placement/stalls.rs` judges running attempts. One that is late may simply be long, so it asks for a whole node to be
late. `store/meters.rs` has a reader compare its sources, which is how it knows which end is slow. The owner then
shuns the source, and names another copy or rebuilds one beside the download (`owner/hedging.rs`).

Seconds, on a machine that was busy with other work. Each figure is one run.

| The fifth node | chains, before | after | stencil, before | after |
|---|---|---|---|---|
| Well | 4.9 | 5.0, 5.0 | 5.2 | 5.1, 5.1 |
| Absent | 6.1 | 6.3, 6.3 | 6.3 | 6.4, 6.4 |
| 2.5 times slower | 6.1 | 6.2, 6.2 | 6.6 | 6.4, 6.5 |
| 10 times slower | 6.1 | 6.2, 6.2 | 6.1 | 6.3, 6.4 |
| 100 times slower | 21.1 | 6.2, 6.2 | 21.3 | 6.3, 6.4 |
| Stopped for 0.45 s in every 0.5 s | 6.2 | 6.3, 6.3 | 6.1 | 6.2, 6.7 |
| A slow disk | 5.6 | 5.7, 5.7 | 7.9 | 6.5, 6.7 |
| A link of 10 MB/s | 5.1 | 5.1, 5.2 | 6.5 | 6.2, 7.3 |
| A link of 1 MB/s | 9.9 | 7.3 to 7.4 (six runs) | 45.3 | 6.5, 6.5 |
| A link of 0.2 MB/s | 39.3 | 6.8, 7.2 | over 100 | 6.4, 6.8 |

With all nodes well nothing ran twice. With a slow link, up to all that the node had run was run again.
`bench.py nightly` gave 27.5, 20.8 and 23.1 million tasks an hour without these rules, and 25.8, 24.1 and 23.6 with
them (the last two at `--scale 0.25`), which is within that machine's noise. `crates/sim/tests/cases/laggards.rs` guards
both the gains and the absence of waste, in virtual time, and one random seed in six has slow nodes.

Four things went wrong on the way:

- **Readers gave up before they had measured.** A clogged link loses pings, so a reader suspected the source while
  the owner did not, and was sent back to it for seconds on end (11 to 15 s in all). It now reports that wait too.
- **A reader with no other source never reported,** which left `chains` at 10.1 s in three runs of six. Its word now
  counts, against a node that is shunned already.
- **Healthy nodes ran tasks twice, and had done so all along.** I simulated 3,000 jobs on healthy nodes, 744,000 tasks with
  log-normal lengths (sigma 0.5, 1 and 2). With the old rule 1,770 ran twice, and with stalls added (dc27cc4) 1,936.
  An attempt must now also be twice as long as the longest of late on other nodes, and it is 21, all at sigma 2.
  Three times gave 18, but the node that stops and starts then cost 10 s and 110 to 185 extra runs. That was at a load
  average of 300, and twice was tried only at 50, so the load may be to blame.
- **What a hedge may cost** is a trade-off. Simulated `stencil`, with a link that slows down 2 s into the job, as the
  mean of 24 timings in seconds, and the extra runs:

  | Hedge when | 10 MB/s | 1 MB/s | 0.1 MB/s |
  |---|---|---|---|
  | never | 6.8, 0 | 25.5, 0 | 87.9, 0 |
  | its CPU time is less than the wait | 7.5, 102 | 9.2, 138 | 9.5, 128 |
  | the idle CPUs would end it first (dc27cc4) | 8.9, 230 | 8.8, 153 | 9.1, 145 |
  | and they make values faster than the source sends them (chosen) | 8.2, 155 | 9.0, 152 | 9.1, 145 |

  The second is better on a moderately slow link, but its worst timings on the others took 14.9 s, against 12.5.

### Tests that failed by chance

I ran them confined to four cores beside busy loops, on a machine with a load average of 30 to 260.

**Draining under load** failed 2 times in 272.

- Once 28 steps ran twice, which is what two chains have left at its gate. I did not catch that again with tracing on,
  but found a fault that fits. An heir's memory fills with the copies on their way to it, so an output is written straight
  to disk. It then counted as unchecked, and all that its worker had run ahead with was thrown away. In the simulator
  a chain of 30 that has no room in memory ran 435 tasks again. A worker may now go on with what it has just written.
- Once the test read a note that was half written: an append that crosses a page can be seen in part.
- It also came close in another way. In half of the runs two gated tasks made their node look stalled, and only the lack of a
  free CPU kept them from running again. A CPU is free whenever the submitter is behind, so it now counts only if no waiting
  work needs it.

**`stutter`** failed 4 times in 8. Its own fault was at fault: each stop and start read the machine's process table, so the
node was stopped for seconds, not 0.45. It now lists the processes once. But that showed a weakness. A node that is silent
long enough for suspicion, and not for a verdict, was trusted again each time, and each time stranded its outputs. The
second suspicion in 40 s now shuns it. Simulated `stencil` of 24 rounds, which takes 12 s without that node, as the mean of 12
timings in seconds, and the extra runs:

| Stopped, then running | Before | After |
|---|---|---|
| 1.3 s, 0.2 s | 14.8, 192 | 12.3, 9 |
| 2 s, 0.5 s | 21.4, 839 | 12.9, 63 |
| 5 s, 0.5 s | 21.0, 690 | 14.6, 195 |
| 2 s, only once | 10.3, 7 | 10.3, 7 |
| 0.45 s, 0.05 s | 21.4, 393 | 21.4, 393 |

The last is never suspected. Real nodes lose nothing to it, and I take the difference to be the simulator's, whose transfers look
for a paused node only every 250 ms.

**`link`** had never been seen to fail, but 2 runs in 128 went over its limit of 23 extra runs. Each stranded value was hedged
only when its own reader had waited a second, so the ancestors that they share were made, freed, and made again. Simulated
`stencil`, as the mean of 200 timings, with a link that is slow from the start or from 2 s into the job:

| | Very slow, from the start | Very slow, from 2 s | 10 MB/s, from 2 s |
|---|---|---|---|
| Before | 6.8, 17 | 8.9, 145 | |
| A shunned node's work is moved at once, free CPU or not | 6.7, 18 | 8.6, 138 | 6.9, 61 |
| and its other values are hedged too, on the idle CPUs | 6.6, 13 | 7.6, 111 | 7.4, 102 |
| or only at the first report | 6.6, 13 | 7.9, 119 | 7.1, 80 |
| or only those that are worth it on one CPU (chosen) | 6.6, 13 | 7.9, 109 | 7.0, 72 |

On real nodes 1 run in 128 still went over, with 26. Traces showed an attempt that ended just after it had been replaced: its
output was accepted, its inputs were freed, and a second later all were made again. Such an output is now turned down if the
task is short. In 128 more runs the mean was 9.0 (11.6 at first) and the most 17, which is as many as the slow node had run.

### Not handled

- **A hedge can lose.** In the table's first column it does, since stranded values have dozens of ancestors to be made again.
- **Some values are still waited for:** those with no recipe, with a packed one, or that are not yet secured.
- **One late task on a node that has been on time is never run elsewhere,** so nor is one that hangs. A node of one CPU
  that slows down in mid-job costs two of its tasks' time. Times alone cannot tell it from a long task. The sign that could is
  how long its worker has waited for a core, which the kernel counts. Nothing reads that yet.
- **Long tasks that happen to share a node** can still make it look slow.
- **Two slow sources among a reader's last few** can hide each other, and at most an eighth of the nodes are shunned.
- Each submitter judges for itself, so a job of a few tasks learns nothing.
