# When the control plane is short of CPU

**The problem.** `bench.py nightly --nodes 1000` on 32 cores never finished. We cut it off at 220 s, still in its first
phase, against a limit of 63 s. We expected the runtime's overhead. But a profile had Python at 63% of the machine, over
twice the job's whole work: tasks were being run again and again. A log of suspicions showed the driver suspecting
the whole fleet at once, every ten seconds or so.

The driver, the head and each node were in sessions of their own, and Linux shares CPU among sessions first
(`sched_autogroup`). So the driver had about a thousandth of the machine, and the workers' niceness did nothing. A real
driver can be as starved, on a shared login machine, so we first made starvation harmless and only then rarer.

## The driver

One run each, of 22,194 tasks on 250 nodes and 8 cores, beside other work. The ideal is about 30 s.

| Change | Seconds | Rebuilt |
|---|---|---|
| None | 64, 89 | 6,194, 12,549 |
| Patience grows with how late pings have been answered, as TCP's timeout does (d1bb497, removed in c18878a) | 93 | 16,759 |
| That, and a late tick counts as one tick of silence | 47, and one over 90 | 4,523 |
| Those, and no silence is counted while the node is behind with its links | 54 | 3,945 |
| The same without the growing patience | 44 | 0 |

1. **Growing patience was our first guess, and did nothing.** It guesses at a cause that can be measured.
2. **The test for arrears could not see them.** It looked for notices left in the loop's queue. But the runtime runs
   only 61 links' tasks between two turns, and the loop takes 64 notices, so the arrears were in the runtime's queue and the
   sockets. Answers to pings were 10 s old. Now a marker is sent through that queue (`link/arrears.rs`).
3. **A dropped call was taken for a death.** The last two rows differ by luck, not by patience: in the worse, 374 dials
   ended with a reset, as when calls cross or a busy listener gives up. Each caused a suspicion at once. Now only a
   refusal does, and a dropped call is made again.

## The head

With those, 1,000 nodes still did not finish: the driver was being declared dead every 12 s.

4. **Heartbeats queued behind 1,000 links.** The line to the head now has its own thread and inbox. Idle nodes cost
   0.77 cores in all, where they cost 0.39; we take that to be this thread. It was not enough by itself.
5. **The head was starved too.** It needs 0.26 cores. It answered late, nodes dialled again, and each `Hello` carried a
   whole roster. It now counts no silence while it is behind. Before that, 50 of 500 nodes on 8 cores were declared dead as
   they started. The price is that a head which is always 0.5 s behind gives no verdict at all.
6. **Workers get a nice session of their own,** so that their niceness counts against the head and the driver.

| 1,000 nodes, 50 killed, 32 cores | Seconds | Share of the limit | Live nodes declared dead |
|---|---|---|---|
| With all six, beside some other work | 78 | 0.80 | 0 |
| 03ea180, on a quiet machine | 82 | 0.77 | 0 |

**We got 6 wrong at first.** On real machines, with 250 nodes started from one shell on each, their 250 nice sessions
outweighed the one session that had all the nodes. That run had 1,252 false verdicts and took 126 s. Workers now move only if
their node has a session to itself, and the same run had none and took 81 s.

**And 2 went too far.** It also stopped the clock by which a driver with no head gives up on an owner, and
[the audit](audit.md) had a flooded driver wait 34 s. That clock now stops only for a pause.

## Not done

A node still dials the head again after 2 s without an answer, and a peer after 1 to 4 s, even if the kernel has delivered
everything and a new connection cannot help. Asking the kernel (`TCP_USER_TIMEOUT`) would remove those storms at their source.
That has since been [done](dials.md).
