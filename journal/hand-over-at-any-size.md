# Hand-over at any size

Three searches found 13 bugs in hand-over, and none in the results that a driver owns. Twins had been built beside the rules for results. [The design](../docs/design/handing-over.md) has the present steps.

## Mend the twins, or have the caller own the children?

A caller that owned a task's children from the start would need no twins. But leases, giving up, confinement and cancels all assume that a child's owner is on the node that runs its parent, so there would still be two sets of rules. Every nested call on a spot node would go through the driver, even in programs that return no handle. And it could not land in parts. So the twins were mended.

## The caller pulls a graft in pages

A first trial had the lender walk the graph with its ancestors first, and keep a cursor between pages. It passed the tests of brink-2 and brink-7, and was dropped for three reasons.

- The lender had to decide at each result whether its whole history could be grafted, which was still one long step.
- A cursor needs a timer to drop it, in case its caller never asks again.
- The lender cannot know which twins the caller has. With the cap on recipes gone, a generator that yields each step of a chain would have sent the whole chain with every item.

Now the caller asks for what it lacks, and the lender describes that and its nearest ancestors. A page may have 64 ancestors that nobody asked for, or twice as many as were of use in the last page, so what is sent in vain is in proportion to what is used. The caller puts the tasks in order and judges their histories itself, one in each step.

An ancestor shares an earlier twin even if that has only its recipe left. Only a handle inside the output needs a twin with a value.

The cost is still quadratic in one case, by reading: a generator yields each step of one chain, and its reader drops every item before the next is made. No twin is then left to stop at.

## A twin in the middle steps aside

Forbidding twins of twins would be wrong, since the middle worker may still need its own, and both would run after a loss. So a twin steps aside only if the value that is being handed over is its one holder. That value may still be read by the middle worker, which then holds the twin again. So the last twin remembers those that have stepped aside, and counts them among its originals' attempts if it has to run.

## A family ends by an answer

Waiting for one lease was needless when the lender's node could answer, and too short when the lender or an orphan lived on.

- A live lender's original is never stopped, since the guide lets another process go on holding it. The children of a finished original are waited for only for a lease, since they may be endless.
- The driver's word counts only once the originals' own leases have run out. For the worker that ran the parent, that is a lease after its node fell silent. Any lender further back may get leases from a third node, so its time counts from its verdict.
- A silent lender with no verdict may come back. It is told to give those originals up, ahead of any new lease.
- A twin that runs its own recipe and hands over handles starts a family of its own. It had joined its parent's, whose end its own children were waiting for.

The first version asked `Roster::is_dead`, and 9 of 1,000 seeds then left a family behind. The roster forgets the dead, and each question to a forgotten node brought its verdict again, which restarted the wait.

## What was measured

All of it ran on four cores of a busy machine, with three nodes of two CPUs. The values were 3 KB each.

The first table has the CPU seconds of the nodes and the driver, in three alternating runs of 1acf5991 and of the mended code. The mended build has other changes too, and the last row shows what those cost.

| Program | Before | After |
|---|---|---|
| A task hands over 15,000 independent results | 1.2, 1.4, 1.8 | 1.6, 1.6, 1.8 |
| A task hands over the end of a chain of 15,000 | 0.2, 0.5, 0.3 | 0.6, 1.0, 0.6 |
| A generator hands over 1,500 steps of a chain | 3.3, 4.4, 3.5 | 3.1, 4.4, 3.6 |
| 1,500 tasks each hand over a chain of two | 2.2, 2.2, 2.7 | 2.9, 3.3, 4.2 |
| The same, with nothing handed over | 1.3, 1.3, 2.0 | 1.9, 2.2, 1.9 |

The long chain costs twice as much, probably because the cap had left most of its recipes out.

In the second table a task built a graph of 30,000 tasks, and a node was killed once the task had returned. That was the task's own node if it had handed over, and another node if not. Each case ran once, and every pair gave the same answer.

| Graph | Seconds, not handed over | Seconds, handed over |
|---|---|---|
| A chain, pending or finished | 1.8 or 1.7 | 6.8 or 2.3 |
| Independent tasks | 5.0 or 4.2 | 2.5 or 3.7 |
| A running total | 7.9 or 10.0 | 18.2 or 11.3 |
| A stencil of width 50 | 7.9 or 6.1 | 10.6 or 7.8 |

The pending chain took nearly four times as long, since all its steps ran again. Memory was within 1.4 times in every pair. A chain of 300 returned handles took 1.4 s, against 1.1 s. Handing over 1.2 million pending tasks took 59 s with their submission, and reading their total 30 s more.

## What is left

Of 5,000 new seeds from 93000000 with `--twins`, 8 fail. Before the mends, 8 of seeds 0 to 1,999 did. Of 2,000 from 93000000 with `--mixed`, 8 fail, and those were not traced. None of the 16 reports a wrong value or an overlap.

| Seeds with `--twins` | What happens |
|---|---|
| 93004871 | A lender comes back after 26 s with no verdict, and gives up its originals. Another of its tasks reads one, and gets `TaskCancelledError` (twins-55). The alternative was an overlap, or a wait for the head. |
| 82002697 | A twin with two levels of originals still waits a lease after a verdict that took 5 minutes. That is from reading its story. |
| 93004090 | The program cancels a twin that has no recipe, for which the oracle knows no task. |
| 93000062 | A worker is killed as it cancels a task, and the oracle knows no reason. |
| 93000490, 93001519, 93003238, 93004046 and 93004625 | Three are waits, one is memory that stays, and one is an error about platforms. They were not traced. |

A task's outputs and a twin's values now go through one function, `ending::enter_value`, and items share the rule for unverified inputs. Items and bundles still become ready by paths of their own.
