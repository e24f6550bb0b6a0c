# The head keeps the shared names

## The problem

Each driver kept its own job's names, and a claim polled every other driver. A job behind a cut could not be asked, so its names passed on after a lease, and its actors had to stop taking calls whenever their side might have missed a verdict.
That guess was wrong in both directions. Every named actor stopped 25 s after the only head's machine died (annals-2). Behind a firewall that rejects, the old actor went on, and two answered (known-32).

## The rule

The head saves who has each shared name, and on which node it takes calls. The name passes on only when the actor's owner or that host confirms its end, or an operator releases it. Calls never consult the name.

The change added 1,048 lines to the product and deleted 698, so it is larger than what it replaces. It was not timed. Creating a named actor now costs the head two writes.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who tells the head of the host? | The owner, before it tells any caller | Nobody, with the host's confirmation found by asking every node. An owner behind a cut could restart the actor on a node on its own side, after the first host had confirmed its end. |
| Does a restart need a head? | Only on another node | Always. An actor whose worker crashed would stop with the head. |
| Does `get_actor` need one? | Not if the job's driver has seen that actor | Always. A task that looks its actor up would fail in any long outage. The driver's memory is safe, since it asks the owner each time, and a live actor keeps its name. |
| How does the head hear of an end? | The owner says so, and the head asks at each conflict and in turn | Only the owner's word. It is lost with a connection. |
| Where is an actor's description? | With its owner | In the head's record. It has no bound, and etcd limits a write. |
| A head's disk is old or empty | Owners record their names again, and no name is called free until every member has reported | Trusting the disk. |
| An owner has plainly gone, and the host is silent | The name is free after a lease | An operator. Nothing can renew that lease. |

The head's log has one new kind of record, and the two old kinds are encoded as before. A head has always ignored a roster that another build saved, since none of those members could join it.

## What the simulator found

It now restarts the head from its disk, and checks that no call starts while another actor of that name has a process that has served. In 1,200 seeds that check did not fail. An emptied disk and `tenure release` are tested only on real processes.

## A limit, with its proof

**With no head, no shared name is given out** (annals-4). A driver claims a name while the head and one other driver do not answer. In one history that driver has ended. In the other it is behind a cut, and has just been given the name by the head there.
The claimant sees the same in both. Granting the name is wrong in the second, so it must wait in the first. The way round is a standby head, or no namespace.
The earlier polls could grant a name with no head if every driver that had ever been known answered. That case now waits too.

## The members' copies

A head that lost its disk while a named actor and its owner were behind a cut gave the name out again (calls-3). Now the head sends each confirmed entry to every member within a tick of 250 ms, and members give their copies to each new head.
Entries have serial numbers, and the head takes the highest for each name. It confirms no host until every member has reported, since a driver that is back from its verdict could otherwise take a name that has passed on.

| Not chosen | Why |
|---|---|
| Refusing every name while an unknown member is silent | A head often shares its machine with a node. Losing both would block all names until an operator came. |
| A few witnesses | They must be chosen again as they die, and all may be behind the one cut. |
| Reviewing every differing copy in turn, with no serial numbers | An old copy's owner could take the name before the newer copy had its turn. |

A new head is sent each name by each member. That was not measured on a large fleet.

**What no runtime could do.** The name can still be given twice if the head's disk is lost and no member that the new head hears from was told of the name. That head and those members are then in the same state as if the name had never been given, and in that history a claim must succeed.
The actor could stop itself when it hears no head, but to it the cut looks like an outage, through which jobs must carry on.
Waiting for the members' answers before the actor starts would only move the line, since a member that does not answer is declared dead and the start must then go ahead.

## What is weak

- A member that missed the end of an entry brings it back at the next head. That head asks its owner and host as usual. If both are silent, an operator must release the name again.
- A driver that returns from its verdict may run its actor's constructor beside the new holder, until it hears that the name is taken. That actor gets no call.
- `tenure kill` counts as proof that a driver has gone. If it is really running behind a cut with its actor, the name passes on after a lease.
- A task that has waited a minute for a head gets `ActorUnavailableError` from `get_actor` or from creating a named actor, and may make a fallback of it.

## Tests that changed

All are in `tests/ray_core`.

| Test | What it must give now, and why |
|---|---|
| `test_actor_names.py`, the three in which the first job runs on behind a cut | The claim fails and names `tenure release`, the old actor goes on answering, and the name passes on after a release. Before, the old actor had to stop. |
| `test_actors_in_outages.py`: the test of annals-4 | The claim waits, and succeeds once a head is back. |
| `test_actor_promises.py`: `need_no_head` | A shared name is claimed before the head dies, and its actor restarts on its own node. A job's own name is still claimed with no head. |
