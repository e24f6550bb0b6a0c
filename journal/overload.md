# Overload: when silence is no evidence

**The problem.** With [allocation](allocation.md) and [limits on dials](dials.md) in place, we expected a throttled network only
to slow the fleet. It did not. We ran 300 jobs on 2,000 nodes and 56 real machines, which need about 160 Mbit/s each, and capped
every machine at 20 for a minute. The head declared 2,062 live members dead, 1.3 million tasks were rebuilt, and each machine's
sockets grew from 1,500 to 20,000. After the cap was lifted the CPUs were soon busy again, but with rebuilds.

Neither rule that should have helped applied:

- The head was never in a minority. Members fell silent a few at a time, and each verdict took one out of the count.
- Lifeguard's longer timeout needs four peers to be silent at once, and reaches 3.6 s. TCP's back-off is far longer.

## Reproducing it on one machine

The simulated network loses no packets, so we used a real kernel: 480 nodes and 72 jobs of `fleet.py steady` in 15 network
namespaces, each behind `tc qdisc add ... tbf rate 20mbit burst 128k latency 1000ms` for 40 s. That many processes also overload the
CPUs, and other work was running, so only large differences mean anything. One run each.

| | Tasks a second: before, and 30 s after | Rebuilds | False verdicts | Dials a second for each machine, at worst |
|---|---|---|---|---|
| Before | 9,700; **980** | 138,000 | 51 | 1,112 |
| No suspicion, verdict or lending in an overload that the head sees | 12,400; 12,300 | 60 | 0 | 379 |
| Each job stops borrowing in one that it sees, too (kept) | 14,300; 14,200 | 189 | 0 | 198 |

The first row never recovered, although its cause had gone. A job suspected its nodes, moved to others, was late there too, and
moved again.

## The rule

A dead member never answers, and an overloaded one answers late. So count **late answers**. If they come from one peer in eight,
and four at least, silence is no evidence, and everything that reacts to it stops (`cluster/overload.rs`). The head counts
machines and tells its members, since a small job has too few peers to know. Each node also counts for itself, since it may have no
head, and since heartbeats can get through when nothing larger does.

The head tells its members only once lateness has recurred ([K11](bugs/K11-partition-taken-for-overload.md)). The figures on this page are from before that.

- **Considered: a timeout that follows the delays seen** (phi accrual). TCP's back-off doubles, so the longest silence among 2,300
  members is many times the common one, and one false verdict on a driver costs a job. We did not build it.
- **Considered: freezing the allocation.** A job that started in a long overload would stay on one node. Only borrowing stops.
- **The price.** A node that really dies in an overload is suspected after 20 s, and declared dead after the overload, or after 5
  minutes of it. Reads still fail in 10 s, as they do with no head.
- **An independent reader found four faults** in the first version. Overloads a few seconds apart put verdicts off for ever. A cut
  after an overload got no 5 minutes of its own. A late verdict could break promise 3. One pause of a node looked like an overload.

## On real machines

2,000 nodes, 300 jobs, 35,000 to 38,000 tasks a second. One run each. Every answer was right, no live member was declared dead, and
`tenure status` always answered within a second.

| Fault | Pace during it | Rebuilds | Back at 90% within |
|---|---|---|---|
| The head is killed and restarted | no dip | | |
| 400,000 tasks a second are offered for 30 s | the fleet stays busy | | 5 s |
| Every machine at 20 Mbit/s for 60 s | full for 25 s, then down to 1,400 as jobs came to need new inputs | 1,353 | 20 s |
| The head and one machine of nodes are cut off for 45 s | about full | 14,000 | at once |
| A cut into three even parts for 60 s | 9,000 in the head's part | 482,000 | 15 s |

A shuffle of 984,000 blocks of 10 KB, on 992 nodes that shared 32 machines of 4 cores, took 34 s with no verdict. On 25 machines of 8
cores, 0.1 took 46 s and gave 254 false verdicts. There `fleet.py loans` now gives none either.

The first two rows were measured before this rule. In the last, each job had lost touch with two thirds of its results, and
computed them again rather than wait.
