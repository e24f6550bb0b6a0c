# Holding: what we changed in the starting design

The starting design lists holders by node and covers every handle in transit. We kept that. Four parts of it
came out simpler, and the checkers then found two holes. The simplifications were settled by reasoning
before any code was written, so their rivals were never built and have no numbers.

## Registering on a tick, rather than tracking what covers what

**The problem.** A node must be listed before its cover goes, and at once if the cover's node dies. That
seems to need a record of which cover protects each hold.

**The choice.** Any hold that lasts 50 ms is registered anyway, in a batch. A task that uses a handle and
drops it still sends nothing, and on any verdict the node just sends its batch early. Whatever would end a
cover waits at a *gate*, which names the results that it needs listed. A single fence for the whole node
would have been shorter still, but one unreachable owner would then delay every outcome on the node.

## Every read asks the owner

**The problem.** A read must fail within 10 s of its owner's death even with a copy at hand, and a chain
that runs ahead leaves copies that the owner has not accepted. A cache of answers needs leases and
invalidation for both.

**The choice.** No cache. A `get` of a borrowed handle costs one round trip, shared by all who ask at once.
Top-level arguments do not pay it, since their locations come with the task. The cost is load on the owner
when every task calls `get` on the same nested handle. One consequence was missed at first: polling a
borrowed handle with `timeout=0` could never succeed. So a read that has just asked outlasts its timeout by
up to 20 ms. Another was that a loop of `wait`s over borrowed handles asked about all of them on every turn.
An answer that arrives after its `wait` has ended is now kept for the next, though never for a `get`.
That took a loop over 3,000 handles from 5.5 s to 0.7 s, in one run each on a busy machine.

## Outputs with handles inside are kept, never rebuilt

**The problem.** A rebuilt value has new inner handles. The starting design keeps each version's inner holds
until its last copy goes, and digests handles by their order of creation.

**The choice.** Such an output is fetched to its owner's node before it is ready. There is then only ever
one version. Values with handles are mostly small lists, which would ride in the outcome anyway. The price is
a transfer to the owner for a large value with a handle in it, and that inner handles whose worker has died
stay lost, where a rebuild would have made new ones.

## One way back from a verdict

A driver and an ordinary node rejoin by the same code: kill the workers, part from every peer, take the next
incarnation. The driver's table simply survives it. We considered a reversible verdict for drivers, with
links kept open. It needs an epoch on every task to tell those sent before from those sent after, and that is
an incarnation under another name.

## What the reasoning missed

The [model checker](model-check.md) found both of these, and neither had shown in the 34 scenarios or in
three chaos runs.

- A handle from a node's *new* incarnation could reach a third node before news of that incarnation did, and
  be taken for a dead owner's. Word of a rejoin now travels ahead of any message.
- The slack covered a dead node's own holds, but not the attempts that died with it. What such an attempt had
  handed on could be freed as soon as its retry ended. Those covers now get the slack too.
