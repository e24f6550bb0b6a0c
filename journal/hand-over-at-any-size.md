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
