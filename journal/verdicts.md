# A verdict needs evidence

## Vouching for one owner at a time

**The problem.** The audit's seed 594: a worker got `OwnerLostError` for a live driver, 5 s after a paused head had woken.
A read gives up on an owner after 8 s unless a head vouches that its verdicts are on time. That was one flag for the whole
cluster, and it stayed false for 6 s after any pause, although the head had heard the driver ten times by then.

**The fix.** A heartbeat names the peers that have left the sender's pings unanswered for 3 s. The answer names those of them
that the head has heard since its own last pause. The node believes that for 2 s. The flag is gone, and so is the node's record
of when a head last vouched.

| Not done (reasoned) | Why |
|---|---|
| Every answer lists whom the head has not heard | After a pause that is the whole fleet, sent to the whole fleet. |
| The head says how long ago it heard the owner, and that restarts the read's clock | A `Hello` that waited out the pause looks fresh, so a dead owner's read would outlast 10 s. |

While the head is paused, and for about a second after, reads still act as with no head.

## A head in a minority

**The problem.** The head held back only if it heard nobody at all. With one node on its own machine, a cut of 7 s made it
declare everybody else dead.

**The rule** is in `cluster/quorum.rs`. A member counts as heard for 3 s: half the verdict's time, so that a cut which
strikes members a little apart still ends in a minority before the first verdict. While in a minority the head keeps
restarting every clock, so each member has its full 6 s from the moment that most are back. That also keeps it from passing
its false count of silences to the next head.

**What we got wrong.** Every new head is in a minority until the members find it, so at first we excused its first 4 s.
A head that was cut off within those seconds then kept the lead, and threw away its count at the end of them: the election's
simulation gave a verdict after 10.9 s, against a limit of 8.7. Now the excuse ends as soon as the head has heard most members.

**The price.** When most members really die in silence, verdicts take 5 minutes. With small clusters that is common in the
simulator, and the guarantees list what then waits.

## Indirect probes

After 2 s of silence the head asks three members on other machines, every 1.5 s. The request carries the head's clock, and
an answer clears the silence only up to then, so an answer that a cut held up cannot delay a verdict. A member on the silent
node's own machine is never asked, since it would reach a machine that nobody else can. Peers' word counts for 5 minutes: a
member with no head learns of no joins or deaths.

## Memory without a verdict

With no head to give verdicts, a node pings those that hold its results or own its copies. After 12 s without an answer,
what only those peers hold moves to disk. We tightened the simulator to demand this of every result, and about one seed in 200
failed. In each that we read, a live process held the result on a dead one's behalf. Following that through would need a new kind of hold between
owners, so it is an exception, and the simulator demands the rest.

## Suspecting many at once

Lifeguard keeps a score of failed probes. A score would also slow the recovery from losing a rack, so we use the share of
recent peers that are late (reasoned, not compared). Losing 5% of them makes the timeout a tenth longer, and hearing nobody
triples it. Beyond half, one peer is suspected in each tick. That one limit covers tasks run again, rebuilds and abandoned downloads,
since all of them start from a suspicion.
