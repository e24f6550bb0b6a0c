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
