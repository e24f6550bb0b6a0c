# The main job on 1,000 cores

## The question

Where does the main job's time go on 1,000 real cores, before the work on speed and after it? How much does a silent loss of a twentieth of the machines cost there?
One machine cannot tell, since 32 cores do not keep the owner busy, and no run with stretches has had a core for each of 1,000 nodes.
The smallest cluster for that has 125 machines of 8 cores, one of 8 for the driver, and one of 2 for the head.

## Before

**With 2 ms steps the job takes 7.4 times its limit, and the machines wait for the driver. With 20 ms steps it reaches 0.72 of its limit.**

Each column is one run of 1ee611c8 with default settings, and both answers were right. Times are seconds from the first call.

| | 2 ms steps, 200 scenarios a core | 20 ms steps, 100 scenarios a core |
|---|---|---|
| The fault, on 6 of 125 machines | Killed at 5.5 | Frozen at 27.6 |
| Calls | 5,490,561 | 2,759,809 |
| **Time** | **83.3** | **77.7** |
| **Limit,** and its share of the time | **11.2,** 0.135 | **55.6,** 0.716 |
| Calls a second | 65,900 | 35,500 |
| The last chain was submitted by | 56.8 | 39.5 |
| Chains: half of the machines, 90%, the last | 56.9, 56.9, 57.1 | 62.2, 64.7, 65.8 |
| Desks: the same | 61.6, 61.8, 62.1 | 66.5, 66.9, 67.5 |
| Stress: the same | 81.7, 82.4, 82.9 | 76.2, 76.5, 76.9 |
| A lone call on the idle cluster: typical, slowest 1% | 3.0 ms, 6.4 ms | 2.2 ms, 3.3 ms |
| A chain's call, from ready to started: the same | 0.2 ms, 86 ms | 0.6 ms, 21.7 s |
| A stress call: the same | 8.3 s, 16.3 s | 1.8 s, 6.9 s |
| **The cores' time up to the 90%, in chains, desks and stress** | | |
| Computing | 19.3%, 0, 2.2% | 83.1%, 0, 23.3% |
| Computing again after the fault | 0, 0, 0 | 0.1%, 7.5%, 0 |
| The workers' other work | 2.7%, 4.4%, 0.8% | 2.3%, 0.6%, 1.1% |
| The nodes' loops and other threads | 2.4%, 2.4%, 1.5% | 2.1%, 0.8%, 1.6% |
| Sending: the nodes' transfer threads | 2.2%, 7.8%, 2.5% | 2.0%, 0.5%, 2.4% |
| The kernel and other processes, with the network's tunnels | 2.7%, 10.5%, 5.8% | 2.3%, 1.5%, 5.0% |
| Waiting for a disk | under 0.1% | under 0.1% |
| Taken by the host, and by the recorder | 4.5%, 9.3%, 5.9% | 2.5%, 2.3%, 5.1% |
| Idle, while a call was ready | 22.6%, 0, 77.6% | 2.6%, 0, 59.4% |
| Idle, with no call ready | 43.5%, 65.5%, 3.5% | 3.0%, 86.8%, 1.9% |
| The owner's loop, in cores | 0.91, 0.87, 0.88 | 0.78, 0.54, 0.84 |
| Its links' threads, in cores | 0.69, 0.95, 0.61 | 0.60, 0.54, 0.67 |
| The caller's thread, in cores | 0.82, 0.19, 0.11 | 0.37, 0, 0.44 |
| Why the last were last | They waited for the driver. | The fault: 3,865 calls ran again in the chains' tail. In stress they waited for the driver. |

An earlier run with 2 ms steps took 77.1 s, with the same answer. Its recording was too large to fetch in one piece, and was lost.

- **With 2 ms steps, the caller and the loop bound the chains together.** A call costs the caller 8.8 µs with the recording's wrapper, and the loop 9.8.
- **The stress phase takes 21 s for 0.4 s of work, and 9.4 s for 2.1 s.** A stress call costs the loop about 90 µs, or 75 with 20 ms steps.
- **The desks take 5 s with 2 ms steps.** A borrowed state costs the loop about 20 µs, and the machines send 3.5 GB a second.
- **The frozen machines' results were rebuilt only when the desks asked for them,** 35 s after the fault. That made the tail of 5 s with 20 ms steps.
- The last chains were as long as the others and did not wait, so neither cause of the first table's tail showed.

## A collapse that only real machines showed

fce613fe had all the changes, each of which had gained in the model. With 20 ms steps it took 66.8 s, which is a share of 0.806. **With 2 ms steps it took 82.2 s, and so had gained nothing.** Both answers were right.

For 15 s the driver submitted 130,000 to 165,000 calls a second, and then about 50,000. Its loop took 0.97 cores, and it sent 73 MB a second where it had sent 16. The stress phase had fallen from 21 s to 6.5 s, and the desks no longer showed, but the chains took 74 s in place of 57. A second run had a profiler on the driver, and had not collapsed when it was ended after about 40 s.

[Whole chains were packed onto one node, recalled and packed again](stretches-stay-whole.md). The next question was whether 998677e2 ends that, and whether the fleet's checks still hold through silent losses.

On the next cluster the host took up to 4.6 of the driver's 8 cores, and far fewer during the runs of the old build. So one more cluster had to show what the new build does with a driver that is not disturbed. It had three machines for the driver, and the one that lost least in a short test was used.
