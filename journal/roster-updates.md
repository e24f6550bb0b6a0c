# Roster updates

**The problem.** Under overload 1,996 of 2,000 live nodes were declared dead, and 1,960 were still out 7 minutes later, after
the load had gone.

**The cause, as far as a simulation shows it.** Every `Hello` carried the sender's whole roster, and every answer all that the
sender lacked. A node hung up after 2 s without a whole message from the head. When a fleet calls at once, those messages share the
head's link, and all of them finish late together. So everybody hangs up, and calls again with the same message. Nothing else is needed to
keep that going. We did not repeat the run on real machines, where the head's descriptors may have played a part too.

`crates/sim/tests/rosters` has real cores, and a link that carries 350 Mbit/s each way for 2,300 members. One run each:

| 2,300 members | Before | After |
|---|---|---|
| The head restarts (20 s) | 1,058 MB, 23,000 connections | 0.27 MB, 2,300 connections |
| It restarts with an empty folder (30 s) | 1,591 MB, and nobody admitted | 319 MB, and everybody admitted |
| 2,296 rejoin after their verdicts | 1,588 MB in 30 s, and none back | 163 MB, and all back in 6 s |

## What changed

- **A `Hello` carries a version**, which is a digest of the head's roster as the member was last told it. A new head replays
  the saved lines and so recognises it, with no change to what is saved. It asks for the whole roster only if it does not. The member
  adds what peers have shown it since, which a head with an old folder would otherwise never learn.
- **A member has one update on its way.** The head keeps its position in a changelog, and composes the next update when the last
  is acknowledged. A profile is sent once.
- **Large updates share a window** of 32,768 lines, and a member is admitted when its turn comes. So each transfer finishes
  soon, and heartbeats are answered meanwhile. A verdict on a few nodes does not wait for the window.
- **Calls that keep timing out wait longer,** up to 8 s.
- **Peers are told only of the rejoins that are new to them.** Before, each rejoin made every node send every peer the whole list again.

| Not done (reasoned) | Why |
|---|---|
| Digests of buckets of the roster | It needs no history, but after a mass verdict every bucket differs, which is the case that matters. |
| Numbered versions | The numbers would have to be saved, and a folder restored from a backup would give one number two meanings. |
| A fixed rate of joins | It is too slow for a fast network, or too fast for a slow one. The window finds the rate. |

**What is still quadratic.** Every member keeps the whole roster, so when all of them change, each must be told of each: about 30 bytes a pair. Members now [relay that](ten-thousand-nodes.md).
The first message to a peer still lists every member that has ever rejoined.
