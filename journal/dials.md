# Dials that do not feed an overload

**The problem.** A link dialled again after 1 to 4 s without an acknowledgement, and a download after 2 s of silence. A dial
that had not connected in 0.3 s became five, one of them through the head. Each of these answers lateness with more load. On
real machines that [kept a network clogged](links.md#a-storm-of-dials) for minutes.

## Making it fail in simulation

The decisions are now plain types in `crates/link/src/policy`. `crates/link/tests/overload` runs them in simulated time: 6
machines of 40 nodes, and 24,000 links that each send a message every 4 s. A packet costs 100 µs on each machine, a handshake
500 µs, and a machine drops packets as its queue grows from 50 to 150 ms. Those costs are chosen, not measured. The old rules
are written out again in the test. Downloads, the line to the head and the core are not in it.

Each fault lasts a minute. The pace is a share of the usual one. All figures are simulated, from one seed.

| Fault | Rules | Pace during | Dials a second | ...and to the head | Pace 25 to 30 s after |
|---|---|---|---|---|---|
| Every machine 10 times slower | old | 0.00 | 11,895 | 3,039 | **0.03** |
| | new | 0.00 | 4,242 | 108 | 0.99 |
| 3 times slower | new | 0.28 | 703 | 4 | 0.99 |
| One machine dead, with no verdict (0.67 is the most) | old | 0.06 | 9,225 | 2,208 | **0.06** |
| | new | 0.66 | 2,328 | 53 | 0.99 |
| Two machines cut from each other | new | 0.99 | 79 | 0 | 1.00 |

**Our first model did not collapse.** With 25 links a node and the same traffic, the old rules made ten times as many dials as
the new while throttled (5,767 a second against 582), but recovered. The storm sustains itself only when there are enough links
to dial. That is one more reason to keep each job on few nodes.

## The rules, and what else was considered

- **Ask the kernel.** A late connection is replaced only after two retransmissions in a row go unanswered (`TCP_INFO`).
  `TCP_USER_TIMEOUT` needs no `unsafe`, but it destroys the connection after a fixed time, which on a slow network forces the very
  dial that we want to avoid. We did not build it. A download sends a small frame after each second of silence, so that the kernel has
  something to report on. The kernel knows nothing beyond a relay or a proxy, so relayed links keep the old timeout, and others are
  replaced after 10 s regardless.
- **Slots, with a longest hold.** A fixed rate that is safe under overload is too slow for a new job that wants 2,000 nodes. A
  slot comes back when its dial ends, so the rate follows the network. One machine may hold only as many as are free, so dead
  machines cannot take them all. While a first dial waits for a slot, the node counts as behind, and counts nobody's silence.
- **Congestion is slow success.** Across a cut, dials fail and the others are prompt. So only dials that connect late stop the
  use of relays, and cut the slots for retries from 64 to 4. When nothing connects at all there is no such evidence, which is why
  the second row still has 4,242 dials a second.
- **Tried and dropped: no redials at all while congested.** At 3 times slower the pace fell from 0.28 to 0.21, and dials rose from
  703 to 1,039. We take it that without dials the evidence goes stale, and all links then dial at once.
- **The line to the head** is kept through one silence of 2 s if the kernel delivers, and the node says `Hello` on it again. The
  other heads are called meanwhile, as before. It is kept only once, since a proxy that lost it would otherwise cause a verdict.
- **Idle connections** close after 10 s, where it was 60 s for links and 30 s for downloads. One that is needed again within a minute
  then stays open for twice the gap, up to a minute, so a peer that is used at intervals costs one more dial, not one each time.

## On a real kernel

`fleet.py shuffle --nodes 100` on 4 cores, in a network namespace whose loopback carries 60 Mbit/s and queues 4 MB. One run each,
beside other work, so we give no times. No live node was declared dead in either.

| | Connections opened | MB sent, for 100 MB of blocks |
|---|---|---|
| Before (dd10870) | 44,149 | 218 |
| After | 18,547 | 192 |

With nodes also allocated to jobs, `nights.py --jobs 100 --scenarios 500 --nodes 128 --cpus 1 --largest-mib 2` peaked at 3,073
connections and opened 5,220 in all. We did not measure how much of that is due to closing idle ones sooner.

## Heartbeats

The node's loop makes heartbeats, so a long turn looked like death. Sending them from a timer would hide a loop that is stuck. The
line's thread now repeats the last one only while the kernel says that the loop's thread is running or runnable, and for 20 s at
most. Pings between nodes are still answered by the loop, in order with other messages, so a busy node may still be suspected.

The head does handshakes, tunnels and probes on two threads, and members' connections on two others. With a limit of 256
descriptors and 170 nodes calling, it admitted 144, held 160 descriptors, and answered each of three `tenure status` calls.
