# Ten thousand nodes

**The problem.** The head sent every member each line of the roster, which is 121 million lines when 11,000 members start. Its load for idle members was
expected to reach 1.6 cores.

## The roster

| Option | Outcome |
|---|---|
| Each node knows only the peers that it deals with | Not built. A horizon condemns whoever is not listed, a sweep must reach every node, and with no head a node could not find a new source. |
| **The head composes one update for many members, which pass it down a tree** | Chosen, from 256 members up. Each node still holds the whole roster. |
| New members get the bulk from a node that is up to date | Chosen too, when that saves the head 2,048 lines. Otherwise each new driver would cost it a whole roster. |

The head announces each relay on the member's own connection, and counts the member as told only when it answers. One that is late gets its update directly.
In the simulator, 990 members that started at once cost the head 982,000 lines while a bug made the relays fail, and 77,000 afterwards.

These also grew as nodes times nodes, or nodes times jobs. They were found by reading, and were not measured singly.

- A head with an empty folder asked every member for its whole roster. It now asks few of those that have the same version.
- After a whole fleet restarted, each heartbeat asked for the profile of every former member. It asks for 16.
- Each join searched all the lost nodes, counted all members if the head was in a minority, and visited every job. So did each death.
- Every answer to a heartbeat listed every silent driver. A long list is sent only when it changes.
- A job remembered every node that it had ever had.

## The head's CPU (measured)

`crates/head/examples/idle_members.rs` has a real head and real connections, with members that only answer. One run each, on four busy cores.

| Members | Cores when idle | Of that, the loop | For each heartbeat | All joined in |
|---|---|---|---|---|
| 1,000 | 0.08 | 0.02 | 40 µs | 0.8 s |
| 11,000, with addresses listed at every join | 0.77 | 0.21 | 38 µs | 47 s |
| 11,000, with that done four times a second, and turns of 10 ms | 0.84 | 0.18 | 38 µs | 11 s |

So the loop is not the limit, and heartbeats were left as they are. We guessed that waking threads was the cost, but turns of 10 ms gained nothing when idle,
and were taken out. The join was not timed again without them. A third of the time is in `sendmsg`, and the rest is flat. Answering only every second heartbeat might save a third,
and would delay each takeover by half a second, so it was not built.

On 500 real node processes, all joined within 5 s and cost the head 12 MB. Then 150 were killed, and the head was restarted with no folder. Each head gave 150 verdicts.

## In the simulator (simulated)

`crates/sim/tests/fleet/size.rs` has 10,000 nodes of 32 CPUs and 1,000 drivers, in three sites 80 ms apart. Tasks take 320 ms, come in Zipf shares, and read an input of 1 MiB.
The head's charges for a message and a handshake come from the table above. The other charges are estimates. Runners are shown only part of the roster.

| Phase | Tasks a second | The head's cores | Roster lines | False verdicts |
|---|---|---|---|---|
| All start at once, and have joined in 4.2 s | | 0.85 | 846,000 | 0 |
| The first 3 s of work; the slowest 1% wait 1 s | 491,000 | 0.65 | 721 | 0 |
| The next second; the slowest 1% wait 0.25 ms, and a task takes 2.2 messages | 501,000 | 0.64 | 187 | 0 |
| A takeover | 10,000 | 0.53 | 11,000 | 0 |
| 3,333 nodes fall silent | none | 0.51 | 50,000 | 0 |
| A head with an empty folder | none | 0.46 | 307,000 | 0 |
| The whole fleet restarts, and has joined in 4.8 s | none | 0.75 | 643,000 | 0 |

A simulated second at the full rate takes nearly three minutes, so the faults had less load. On 1,000 nodes a takeover was run at the full rate, and the rate held.

## Losing a site

Losing a site under load opened connections as nodes times jobs, and on 10,000 nodes the simulator ran out of its 32 GB. Counting the first message on each link showed why.
On 900 nodes, 10,747 of 14,744 links were opened by sweeps, in which a submitter asks every node about a dead one's children. Most of the rest were pings, about 45 for each driver at any size.

| Option | Outcome |
|---|---|
| Sweep only once every dead node is known to have stopped | Not built. It spares a silent site, but not one whose machines shut down. |
| The head sweeps once for all jobs | Not built. Attempts would then depend on a head, and each job's list of attempts would still reach every node. |
| **Sweep no fleet of over 256 runners** | Chosen. The sweep only shortens a wait, so the lease takes its place. A job also asks only those rejoined nodes that had its attempts. |
| **There, cover children only once a runner has had some** | Chosen too. Otherwise every long task that writes would wait 25 s for a killed node. A first child waits for one more lease. |

With 2% of the load, the links for each node in the 10 s after the loss fell from 16.4 to 4.5 on 900 nodes. On 10,000 nodes there are 4.4, the rate holds, and no verdict is false.
The slowest 1% of tasks wait 6 s. All of that is simulated. The cost is that a task which writes, and whose killed node had parents, waits 25 s in such a fleet and not 0.5 s.

To test the large fleet's path under random faults, we lowered the limit to 2 runners and ran 12,500 seeds, 6,000 of them with `--writers`. No attempts overlapped. Two seeds that fail without
the change failed, and seed 8744 had a task wait 24 s beside an idle node while the head was down.

## What is missed

Each node still holds the whole roster, so the fleet's memory for it grows as nodes times nodes, though no one process's does. The faults on 10,000 nodes were simulated with 2% of the load at most.

## Tests

None was removed. The fleet's world now has a head that is charged for its work, and does not count relays among a task's messages and links. The world of `rosters` carries messages between peers.
