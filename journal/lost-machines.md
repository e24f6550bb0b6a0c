# Lost machines

Independent chains rode out losses well, and other shapes did not. `acceptance/losses.py` has the cases. Its nodes are real processes in network namespaces,
on four cores of a busy machine, and their tasks sleep. Each figure is one run. Those of c2763174 come from eight cores, and were not repeated.

| Case | c2763174 | Now | Goal |
|---|---|---|---|
| `spot_shuffle` | No reducer ends | 1.4 times the calm time, with 893 runs of 800 maps | 2.5 |
| `deep_loss` | 100% replayed | 1% | 25% |
| `slow_link_put` | 7.3 and 8.9 copies | 1.1, in 19 s | 1.5 |
| `starved` | 38 times the median | 2.4, from an earlier change | 5 |
| `warned_shuffle` | Not measured | No map runs again, with draining as it was | 1% |
| `spot_night` | Not measured | **0.86** of the limit | 0.9 |

Each of the first three rows is the gain of one mechanism, since no other acts in that case.

## A shuffle under steady losses

A reducer needs all 800 maps at once. Nine nodes make 18 a second, and each loss takes a ninth of those that are done. With a loss every 5 s the two balance at
810 maps, and the time to notice a loss brings that below 800. So the job was not slow: it had a fixed point short of its end.

| Option | Outcome |
|---|---|
| Place each reducer early, and fetch its inputs as they appear. | Rejected by reasoning, and not built. A lost node has some maps' originals and some reducers' copies, so each of its maps still loses the blocks that it made for its own node. One lost block runs the whole map again, so the fixed point stays. For a single gathering task it equals one replica of each input. |
| Replicate every map's outputs. | 100 copies for each task of 1 s are estimated at 2%, for every shuffle. Without repair it only puts off the problem, since both copies are gone after a few losses. |
| **Replicate by the rate of loss, and repair.** | Chosen. It does nothing until the owner has lost a node. |

- **When.** Nobody knows how long a value will be held, so this is the ski rental problem. A value is copied when rate × age × replay time passes the copy's cost.
- **How it is found.** A pass over the owner's index of copies, whose pace follows the rate of loss. Timers would cost memory for each result, and could not
  cover the results that were made before the first loss. The first version took 4,096 looks in every tick. With 640,000 results on 1,000 nodes, one loss then raised the owner's
  longest turn from 1.3 ms to 4.3, and the simulator's `no_event_does_work_in_proportion_to_the_table` failed on a starved machine. Such a job now takes 256.
- **The rate** is the owner's own. The node's log of outages was the other choice, but that counts drained nodes and other jobs' nodes.
- **Repair** begins at suspicion. A silent node's verdict takes 6 s, which is longer than the time to the next loss.

## A coupled job that loses most of its nodes

A stencil's row had two or three copies of each cell. With six of ten nodes gone, one cell in three to six loses all of them. That cell's history takes in every cell
within ten steps, and older replicas had been freed. No earlier loss gives a warning, so a rate cannot help.

| Option | Outcome |
|---|---|
| More replicas. | It takes seven to be safe from six losses. Not built. |
| Keep older generations. | Each has the same holes, since the replicas go to the same neighbours. Not built. |
| Put each generation on one node, and keep several. | It fails with the chance 0.6 to the power of their number, and always if every node goes. Not built. |
| A second counter of replay time, for copies on the owner. | If the owner's link affords only a part of a row, the rest keeps every counter high, and no row is ever whole. Not built. |
| **A copy on the owner of all that is held at one time.** | Chosen. That set is a cut of the graph by construction, and its size is known before anything is copied. |

- **Which jobs.** The Strahler number of a value's history takes one byte. It is 2 for a chain that reads shared inputs, and the logarithm of a tree's size. So the
  main job never starts a restart point. It also rises in rounds of broadcast and gather, which [replicas](replicas.md#what-is-short) leave out.
- **What it may cost.** No constant suits both a laptop's link and a rack's. So the owner times each restart point, and takes the next only when that would have used 2% of
  the time since. A state that is too large for that, or for the owner's store, has no restart point. Such a job needs [checkpoints](checkpoints.md).

## A `put` over a slow link

There were three causes. A driver had two readers, like any machine. Progress is seen only for each 4 MiB, so every other reader took its relay for stalled and went
to the driver. And an aborted download went on to the end of the pieces that it had asked for, which is up to 32 MiB.

| Option | Outcome |
|---|---|
| Smaller pieces, so that a trickle counts as progress. | One relay with a slow link of its own would then hold back all below it. Not built. |
| The owner finds that two readers crawl, and tells all the others to wait. | It takes a message to each reader, over the link that is clogged. Not built. |
| **One reader tries the root, and goes back if that is no faster.** | Chosen, with one reader for a driver and a lane that hangs up. It needs no message. |

The trial and the hang-up alone gave 2.1 copies in 35 s. That figure came from a mistake: a node is not in its own roster, so the driver did not know itself for one.
A tree also stays for as long as its maker is sending the value, so that late readers join it.
One reader for a driver adds a level to its tree, which was not timed on fast links.

## Tasks that submit tasks

40 tasks each submit 100 of 0.2 s and add them up, while ten nodes are replaced in turn. In the rooted shape one more task submits the 40.

| Shape | Nodes are | Of the limit | Seconds over it | Of which finished children that ran again |
|---|---|---|---|---|
| From the driver | killed | 1.33 | 13 | 6 |
| | warned 3 s ahead | 1.17 | 7 | 4 |
| | silent | 1.26 | 11 | 7 |
| Rooted | killed | **2.03** | 41 | 29 |
| | warned | **1.71** | 31 | 26 |
| | silent | 1.43 | 18 | 13 |

The rooted figures depend on when the root's node has its turn, and on whether its next node has had one. **Finished children are 70 to 85% of that loss**, so the
case for a handover is made. It was not built:

- A handover at a task's return does nothing for these programs, whose parents die while they wait. They would have to be rewritten to return handles at once, and
  the same rewrite can submit from the driver today.
- A handle's name has its owner in it, and names are inside values, recipes and digests. Changing an owner means renaming all of those, or forwarding through a node
  that may be dead. That is a change to the ownership protocol, and needs the model check.

The first two rows were measured before this page's changes, which do not act on them.

## The main job

`spot_night` runs it for four minutes on 50 nodes, while 1% go each minute and once 30% together. It reached 0.86 of the limit, and 0.81 at half the size, while
another load kept the same cores busy. The smaller run was traced, and took 148 s for a limit of about 120.

| Where the time went | Seconds |
|---|---|
| Steps filled 95% of the CPUs' time, before any loss too. | 6 |
| The dip after the loss of 15 nodes, of which the limit excuses a part | 4 |
| Steps that ran again, 2.1% of the work | 2 |
| **Hardly any step ran between the last chain and the stress steps**, while the desks read the final states. | 12 |

That gap was not diagnosed, and no run without losses was made to compare it with. Without it the longer run would be at about 0.9.

## Tests that were replaced

| Test | Why | Now |
|---|---|---|
| Simulator: `a_short_history_and_a_large_value_are_rebuilt_instead` | It required no replica in the whole run, but rebuilt values may now get one after the crash. | The run with the crash still requires the whole chain to run again. A second run, with no crash, requires no replica. |

## What is short

- A worker's table starts with no rate, so the children of a young task get no extra replicas.
- Each node whose tasks pass on a borrowed value builds a tree of its own, and so may fetch its own copy from a slow root.
- A warned node hands on its copies in the order of their names, and not by what they would cost to make again.
- The cost to a job with no losses was not timed. It is one more look at each input of a task, and a coupled job's restart points.
- `kept_results.py` was not run again: [second copies](second-copies.md) has its last figures.
- None of this ran on real machines.
