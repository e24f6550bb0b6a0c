# Standby heads, and a roster that forgets

Three problems: replacing a head in time, starting one from a roster that may be old, and keeping the roster
small for years. Options marked *reasoned* were not built.

## Who leads

A verdict takes 6 s and promise 4 allows 10. The head can die just before a verdict, so the rest has under 4 s.

| Option | Why not |
|---|---|
| An etcd lease (reasoned) | It is at least 2 s long, and a new etcd leader extends it. It also says nothing of a head that reaches etcd but no node. |
| A pulse written to etcd (reasoned) | Four a second are 350,000 revisions a day, in an etcd that by default never compacts. |
| Standbys ping the leader (reasoned) | Two heads that cannot reach each other take the lead in turn for ever. |
| **A challenge** | Chosen. |

Nodes dial every head at once, and a standby keeps the call waiting. A call that is still there after 100 ms is from
somebody with no leader, so the standby puts a challenge in etcd. The leader removes it, but only while its loop turns
and it hears most nodes. If it stands for 500 ms, the standby takes over by compare-and-swap, and the waiting calls go
straight through. One rule covers a dead, paused, stuck or cut-off leader, and a cluster at rest writes nothing.

The timing may be wrong and safety does not care. Each write of the roster is a transaction on the leader's key,
and no node hears of a line that was not written. The price: with no etcd there is no head, so nothing joins.

The client is one call to etcd's JSON gateway, through `ureq`. `etcd-client` needs `protoc` to build.

## The election is in the core

It was first written in the shell, where only real processes could test it. Now `cluster/election/` has a `Standby` and a
`Leader`, which say which transaction to send, guard included, and the shell only translates. They are two types rather
than one machine with states, so that the loop of a term that is over has nothing of the next term's to write through.

`crates/sim/tests/election` runs them with the real head and idle nodes, against an etcd that delays, loses and goes
down, with heads that are killed, paused, stuck or cut off and whose clocks run from half to double speed. No write may
come from a term that is over, no verdict be told before etcd has it, no dead incarnation be revived, and no unharmed node
be condemned. 3,000 storms passed. Seven planted bugs are found within the 200 seeds of `make test`. An eighth, one name
for all of a head's terms, took 249 and is not in the list. An etcd that loses its data is tested only on real processes.

It found three faults. A head whose loop was stuck still took calls, so nodes came back to it and no standby was ever
stirred. A new head's `Welcome` counted as hearing the node, up to 1 s after its `Hello`. And a count of silence was
dropped if the old head had told it just after the new one began.

## More slack

The worst case was 6 s to the verdict, 2 for nodes to give up on the head, 0.65 to take over and 1 to catch up. The
simulation showed another path that was worse still: a silence too short to have been passed on starts again from nothing.
Here is the longest time from a node's silence until all have the verdict, simulated, over 600 to 3,000 seeds. These nodes
are idle, so none is a witness.

| The leader is | Paused | Cut from etcd | Cut from the nodes | The same, in a second takeover | Stuck |
|---|---|---|---|---|---|
| Before | 10.0 s | 9.6 s | 10.0 s | 11.4 s | never |
| Nodes call the standbys after one unanswered heartbeat, and keep their connection | 9.0 s | 8.5 s | 10.1 s | 11.4 s | 11.2 s |
| And the rest, below | 8.5 s | 8.6 s | 8.5 s | 8.4 s | 9.8 s |

The rest: a node is quiet after 1 s, not 1.5, so shorter silences are passed on and a leader that is cut off knows it
sooner. A standby repeats a dismissed challenge at once for its first 2 s. A new leader that hears nobody at all is not
excused. The wait doubles from the third takeover in 30 s, not the second. And the three faults above.

The 6 s, the catching up and the last chance are as they were. The price is that a leader whose whole process stalls is
replaced after 1.1 to 1.6 s rather than 2.1 to 2.6, which costs every node a `Hello`.

| Not done (reasoned) | Why |
|---|---|
| Hanging up on the head sooner | A head that is only slow would get the whole fleet's `Hello`s, even with no standbys. |
| Counting the wait in the lobby as catching up | It gains 0.25 s, and weakens the guard against an etcd restored from a backup. |

On real processes, two runs of the 16 cases in `tests/test_heads.py`, at loads of about 280 and 40, each gave at worst 8.0 s
to `OwnerLostError` and 18.6 s to reclaim. Just before the change the worst was 9.1 s, at a load of 50. With 1,000 nodes
starting on the one machine at a load of about 300, one run each: before, one needless takeover, then 2.2 s to replace a
paused head and 8.2 s to all of 50 verdicts; after, none, 1.2 s and 7.2 s. No live node was lost. A second takeover
gave 7.7 and 7.8 s.

Losing etcd's leader alone now caused a needless takeover in 4 runs of 6, against 2 of 9 before. The limit of 2 s without
word from etcd has not changed, but it is now exact, where it used to be noticed up to a tick late. The runs are too few to
say whether that is the cause. A longer limit would keep nodes longer with a head that has been replaced, so it stayed.
[The cure](#an-election-within-etcd) came later.

## An election within etcd

It takes 1 to 2 s, and the client loses up to 1 s more on requests that were dropped. So the limit of 2 s could not tell
it from a head that is cut off. etcd's members can: each answers a serializable read with no leader. After any request
that fails, the leader now asks them all at once. If most name its term, it is not cut off and no standby could be writing,
so it stays, for up to 5 s. A head that reaches only a minority goes after 2 s, as before.

| Not done (reasoned) | Why |
|---|---|
| A longer limit | A head that is cut off from etcd would be replaced that much later. |
| Asking one member | It may be on the head's side of a partition. |
| Sending the nodes to the standbys, and keeping the term | Their challenge races the leader for an etcd that has just come back. A longer wait for it would slow the worst failover, when both leaders go at once. |

Killing, pausing and unplugging etcd's leader, eight times each, caused 7 takeovers in 24 before, at a load of about 100,
and none in 24 after, at 30 to 70. No simulated failover changed. A leader that has a line to save during the election
still falls silent until it is saved, and may be replaced.

## A stuck loop, and a fourth takeover

A loop counted as stuck only after 2 s without a turn, since a turn with a thousand `Hello`s is long. That made the verdict's
6 s into 9.8. Now the loop reports after each event, so that busy and stuck differ, and it is stuck after 0.75 s. Over 3,000
simulated seeds the worst is 8.5 s, as for a paused head. With 1 s, which was tried first, it was 8.76 in 1,000 seeds.
With 1,000 real nodes on one quiet machine, one run before and one after, joining and two takeovers caused no needless one.

The wait still doubles from the third takeover in 30 s. Any cap that kept a fourth verdict within 10 s would be 1.5 s, with no
slack and little protection from a run of takeovers. Instead [reads no longer wait for the verdict](giving-up.md).

## Not restarting the clock

A node's suspicions are too little: it has none of a node that it has no business with. So each tick the head tells
16 nodes who is quiet and for how long, and they tell the next head. A suspicion adds up to 2 s of the time between
heads. Going through the nodes, rather than etcd, means that a head that was cut off passes nothing on, that it works
without etcd, and that the simulator runs it.

## Forgetting

A verdict cannot just expire: a node that was paused for a week would bring the dead back in its `Hello`. Version
vectors would do, at the cost of a new field in every message (reasoned). Instead the incarnation's number carries it.
A roster has a *horizon*, below which whoever is not listed as alive is dead, and new incarnations are numbered from
the horizon up. The head raises it every 10 minutes if anybody has died, and verdicts go at the second raise.

The price: a head that has lost its roster may admit a new node below a horizon that it learns only later, and must
then condemn it. That is safe, and needs every older node to miss the head's first second. A straggler from an earlier
cluster at the same address has the same effect. The random simulations leave out that combination.

## Measured

These figures are from before [the slack was widened](#more-slack).
Real processes in network namespaces, three heads and three etcd members, with a job running. The 32 cores were
shared with other work, at a load of 70 to 140. Each figure is from three runs of `tests/test_heads.py`.

| The leading head is | Takeover | `OwnerLostError`, at worst | Reclaimed, at worst |
|---|---|---|---|
| killed | 0.6 to 0.7 s | 7.1 s | 17.8 s |
| paused | 2.4 to 2.6 s | 8.8 s | 19.7 s |
| unplugged | 2.3 to 2.5 s | 9.1 s | 20.2 s |
| cut off from the nodes | 2.3 to 3.5 s | 9.0 s | 19.8 s |
| cut off from etcd | 2.6 to 2.8 s | 9.5 s | 20.1 s |
| unplugged with etcd's leader | 2.4 to 3.1 s | | |

Losing etcd's leader alone caused a needless takeover in 2 runs of 9, after 3.2 and 4.1 s, and no false death.

The table's last two columns are for a node that falls silent 0, 3 or 5.4 s before the fault, read by a worker. With etcd's
leader and the head struck together, 5 s after the node, six runs gave 8.0 to 9.3 s. By arithmetic the worst case is
9.9 s (6.25 to the verdict, 2 for nodes to give up on the head, 0.65 to take over, 1 to catch up), so there is little
slack. In a leader's first 4 s, or within 30 s of another takeover, it can be more than 10.

With 1,000 idle nodes on the one machine, one member of etcd, and 50 nodes stopped:

| Fault | Takeover | All 50 verdicts | Live nodes lost |
|---|---|---|---|
| The head is paused 5 s after them | 2.2 s | 8.5 s | 0 |
| The head is killed with them | 1.4 s | 7.4 s | 0 |

The leader then used 0.3 cores and 56 MB. 2,000 nodes were not tried. A `Hello` lists the whole roster, so a takeover
costs the square of the fleet; a digest would remove that, and 10,000 nodes will need it.

## What was wrong at first

- **10.1 s.** A takeover from a silent head took 3.6 s, not the 2.6 expected. Nodes waited a second for it to answer
  their goodbye before they dialled another.
- **Twelve leaders in a minute**, while 1,000 nodes joined a starved machine. Nodes were put out of the head's porch of
  512 places, and a new leader that most had yet to reach looked cut off. The porch is larger, a leader is excused for
  its first 4 s, and each recent takeover doubles the wait for the next. The next run had one leader, but the machine
  was also less loaded (110, against 160), and the three changes were not tried apart.
- **Memory "reclaimed" before the slack had passed.** A new head gave its status once every node had said `Hello`,
  with empty stores for those that had not yet sent a heartbeat.
- **A verdict after 4.8 s.** A suspicion counted for 2 s even when the outage had been shorter.
- The simulator found an answer that was composed before a verdict and sent after it.
