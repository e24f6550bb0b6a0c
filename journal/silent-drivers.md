# A driver that goes silent

## The problem

The head gave its verdict on a driver after 6 s, as on any node. Every node then killed the job's workers and freed its
results. So a stall of 7 s cost all the work so far, and lost for good the handles that tasks had returned. Promise 4 needs other jobs
to be told within 10 s, and promise 3 needs the memory back within 30 s. Nothing needs the job itself to end at 6 s.

## The options

Only the last was built. The others were ruled out by reading the protocol, not by measurement.

| Option | Why not |
|---|---|
| Give the verdict at 6 s, and shield the job from it | A verdict ends every link of that incarnation. The outcomes of tasks that finish during the stall would be lost with them, and each part of a node would need a rule for "dead, but not to this job". |
| Give the verdict at 19 s, and let readers presume the loss at 8 s, as they do with no head | A presumption is a guess, so nothing that lasts follows from it. Another job's task that needs the value would wait for the verdict, and so would the outcome of one that caught the error. The acceptance suite requires both to fail within 10 s. |
| Give the verdict at 10 minutes, and move results to disk as with no head | It needs no adoption. But what a dead driver had borrowed would stay held, it would count as a member, and a draining node would wait for it, all for 10 minutes. |
| **Report the silence at 6 s, and give the verdict at 19 s** | Chosen. |

## How it works

**The report** is a list in the answer to each heartbeat. It needs no place in the roster, because it frees nothing and nodes need not
agree on it. The contract already lets a borrower be told of a driver's loss and later read the handle. A worker that is reported lost must be
made dead, so a driver with CPUs has no grace period. On a cluster, none has any.

**19 s** is what promise 3 allows. A dead holder's slack of 10 s and the 3 s before a retained value moves to disk would have left 17 s and
no margin. A driver's loans are retained for an hour anyway, and a late holder is listed on the strength of that, so its slack is 4 s.

**After the verdict** its primary copies become orphans. The driver goes on listing them and claims them when it rejoins. Having nodes
report their copies instead would leave a moment in which the driver knows of none, and it would start rebuilds in that moment.

**A driver that is cut off** is awake, unlike one that is stopped. It suspected every node, and queued a rebuild for each result that it was
waiting for. So a driver that hears nobody now suspects nobody.

## A driver that hears nobody

At first a cut-off driver still gave up on a worker's handle after 8 s, because it cannot tell that worker from a dead one. Trying
it from outside showed the cost: a script that was blocked in `get` during a cut of 10 s died of `OwnerLostError`, though nothing was lost.
So did one whose `get` came just after the cut, since the silence had been counted while it was deaf.

Now it gives up only while it hears somebody else, and not within 6 s of a cut. With a dead head and one node there is nobody else, so
the head's machine counts too. Its kernel acknowledges a paused head's bytes, and closes a killed head's connection. What is left is a
cluster whose every machine goes silent at once. No rule can tell that from a cut, so promise 4 takes 19 s there.

## A firewall that rejects

The head took a refused port as proof of death. A firewall that answered with resets for 7 s therefore cost all 60 finished results of a
trial job, and all 12 handles that its tasks had made. These were reasoned about, and the last was built:

| Option | Why not |
|---|---|
| Never believe a refusal of a driver | Every killed driver would keep its workers for 19 s, and disk for 10 minutes. |
| An extra connection that carries nothing, so that a death always closes it in good order | One more connection and mechanism, to speed up a case that already keeps every promise. |
| **Believe it after a FIN with no goodbye, or on the head's own machine** | Chosen. A driver that dies with bytes unread sends a reset, and has a grace period that it does not need. |

The driver made the same mistake in reverse: it suspected each node whose link was refused. It now waits for the head's next word,
which is at most half a second away, unless the head is known to be down. We first ignored refusals whenever the head was up, expecting
its verdict just as soon. Two of 8,000 seeds showed otherwise: a machine that restarts refuses its peers before the head has missed it.

## What we got wrong

- A real cut of 60 s still rebuilt finished steps, when the simulator showed none. As the cut heals, nodes refuse the dead incarnation's links
  before the head has told it of its verdict, and it took each refusal for a death. The simulator does not model those refusals.
- The driver's pings during a cut were answered late, which made the fleet look overloaded, and a dead node then went unsuspected.
  The same happened to any node that had been behind with its messages. An answer now counts as late only if its receiver was listening.
- A reader that waited for a copy on a suspect was never woken, because rejoining used to lose that copy and now keeps it.
- A head that had lost its folder did not know a driver for one, and believed the firewall. The simulator found it.
- Unclaimed orphans stayed for the full 10 minutes if the node had forgotten the verdict before the driver came back.

## Figures

On real processes, in network namespaces on one busy machine, with the driver's machine losing power (`tests/support/power_cuts.py`):

| What | After | Limit |
|---|---|---|
| Seven kinds of reader get `OwnerLostError` | 5.7 to 5.8 s | 10 s |
| Its 288 MiB of results have left shared memory | 19.5 s | 30 s |
| The 288 MiB that it had borrowed are freed | 23.4 s | 30 s |

## What is still lost

Past the grace period, tasks that were in flight run again even if they finished during the silence. Their outcomes were in the links of the dead
incarnation. Saving them would make every runner keep each outcome until it is acknowledged, which every task would pay for.

## What the audit found

- **Short cuts were worse than long ones.** A cut of 0.8 to 2.2 s made 12 to 39 of 160 finished steps run again, and one of 2.6 s
  none. The first link to come back ended the driver's patience, while the others were still in TCP's back-off. After any silence
  of 0.6 s it now waits as long again, and none ran twice.
- **A cut-off driver waited 19 s for any owner**, which promise 4 does not allow. Only the handles that workers own need that. A read
  of another driver's handle gives up after 8 s again.
- **A driver that can hear but not send** took its stalled downloads for slow sources, and had the values made again: 12 of 24 once
  reads went ahead. A source must now have answered a ping, which left 4 of 24. Those remain, and no test pins this yet.
