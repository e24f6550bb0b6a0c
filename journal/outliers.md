# Rare timings

Scripted cases run with 12 timings each. Some failed whenever a change shifted the random stream, so we ran them with
200, and read the story of each failure. We did the same with fresh seeds from 80,000,000. Times are simulated.

## Slow nodes

| Failed | Cause | Change |
|---|---|---|
| A very slow CPU, 12 of 200 | When a lane was handed back, the submitter restarted the clock of the lane that it took to be behind it. That one had been running all along. And "the longest attempt ever" included waits for a CPU, which doubled the limit. | The clock starts at the node's last progress, and an attempt counts only while its node ended nothing else. |
| A node that is silent once, 1 of 200 | A follower's node was named as a tree's first relay, but fetched nothing until its leader ended, or never if it was handed back. Its reader lost a second. | The runner remembers such inputs, and fetches one when it is asked for it. |
| A very slow link, 1 of 200 | Each download that was left for a rebuilt copy forgot its wait. Every later value on that node then seemed a second away, and not worth making again. | The reader adds up its waits for a source that has delivered nothing. |
| A heavy tail, 1 of 200 | A worker's first attempt is not timed, so a long one was not known as a precedent. | It counts as a precedent, though not against its node. |

Two ideas lost. Going on to the dearer values of a slow source, instead of stopping at the first, took the worst run only
from 15.3 s to 14.5 s, and is quadratic. Naming an upstream source in every request to a first relay, as for a hub, is less code.
But a request that overtakes the relay's task then starts a download too, and the case of crossing trees no longer reached
its situation in 98 of 100 timings. Fetching every follower's inputs at once was not tried: a running total has 64 in a lane.

The cases of hubs were wrong themselves. The task that was to make the values popular had ended before the readers came, and
its result cost the driver a connection that the bound omitted.

## Tasks that waited beside an idle CPU

| Cause | Change |
|---|---|
| The head offered an idle node to the same submitter every time, and that one had no use for it. | Submitters take turns. |
| A submitter reported the needs of one waiting task, and never again if they changed. | It reports the least needs, and reports a change within a second. |
| A task that was recalled again and again was in no queue at some ticks, so its job never counted as waiting. | A hand-back continues the wait. |
| A withdrawal was lost with the head's connection. The head then sent only changes to an allocation that the node had dropped. | A node answers an allocation that it does not want with a withdrawal. |
| CPU that was free for backfilling was neither lent nor recalled for, and the submitter's count of it only fell. | It counts as free, and returns when the lane ends. |
| A task that needs no CPU counted for a twentieth of one, which hid a whole free CPU. | It counts only in the window. |
| Withheld outcomes filled the window. | They are reported as blocked. `NodeWithholdsOutcomes` is gone. |
| A follower waited for a second attempt at an input that was ready. | It is placed again. `TaskFollowsAttempt` is gone. |
| A runner that could not fetch an input was sent the task again and again. | After four misses, nodes take turns. |
| Two resets of a connection had a node shunned. | Only silence counts. |

`NodeSavesUp` now needs a reservation that is holding. One exception is new, `NodeHasLessThanOneCpu`: a recall does not know
the sizes of the tasks that it takes back, so recalling for a fraction of a CPU would mostly move tasks that cannot use it.

One seed broke promise 3. With no head, the outputs of a withheld outcome stayed in memory. They now move to disk.

## A second reading, and seeds from 90,000,000

| Cause | Change |
|---|---|
| Tasks were recalled only while a CPU was free in some scope. Nodes with a rare resource are in none. | They count too, while some lane needs that resource. |
| A node joined or left, and so a queued task now belonged in another pool, on which its submitter had no claim. | A waiting lane counts toward its present pool. |
| A task that found a store full was sent there again until its tries were spent. | Nodes take turns. |
| A cut held its result while the owner's store waited for a slow disk. That broke promise 3. | It holds it for 20 s at most. |
| A job with 20 long tasks and one short one was within a tenth of its target, so it was given nowhere to start that one. | A job within its fair share tolerates no shortage while all that it holds is occupied. |
| A newcomer refused every node if each had less than half to spare. | A job that is short takes what there is. |
| A node kept the weights from an earlier connection, and the head took it to have none. | It forgets them. |

The last three were found by reading. A job that is over its fair share is still given no room beside its long tasks: it
would fill that room with one more long task, and then be given more.

The test of 300 jobs with bursts of empty tasks had crept from 551 forks to 677, and its limit is 601. With the changes above
it had 619, of which over half were for a job that had a worker on that node already. On a crowded node that it shares, a
job's workers now at most double in the time of one start. That gives 379.

The simulator's workers now find that files have changed, in one plan of twelve. That showed no fault in the runtime.

Two more causes made a task wait beside a free CPU. Both have since been mended: see [node-health](node-health.md).

| Seed | Cause |
|---|---|
| 90033380 | A node whose workers submit for several jobs avoids a runner for all of them, if one job's workers cannot start there. |
| 90220204 | The only node whose workers start is a suspect, and the others are not tried again until none has failed for 30 s. |

## Late verdicts, and five more waits

| Seed | Cause | Change |
|---|---|---|
| 90304010 | Promise 3. Three holders had their verdicts late and at different times. One that was in its slack did not count as silent, so the value was never parked. | Holds that are in their slack count as silent. |
| None | Found by reading. A verdict could come just before a holder had been silent long enough for parking, and its slack then ended near 30 s. | A verdict within 12 s of a time with no head parks what only the dead hold. A timely one does not, as that would write to disk what is about to be freed. |
| 40514 | A dead driver's queued attempt cannot start, but was reported to other jobs as wanting a CPU. | It counts as blocked. |
| 90220471, 90304584 | A task that waited on a runner for two licences kept its submitter from sending one that needed the one that was free. | One smaller task may be sent past it. |
| 90064930 | A task that needs no CPU waited while an earlier one of its kind was blocked. | Blocked lanes make room. |
| 7236 | With no head, a node that had been borrowed was not used until the next tick. | It is used at once. The job can still take several pauses of 16 s to reach a given idle node. |

In 13227 the idle node was cut off from the head, and was allocated to the job only for wider tasks. The oracle took that
for an allocation, and now asks about the task's own pool. In 8585 and 59888 the submitter was behind with its messages, took the
fleet for overloaded, and did not suspect a dead runner. That is the stated policy, and is now `TaskAwaitsCalm`.

Three of 9,000 fresh seeds then failed, each with a task that waits beside an idle node. They are open. 91001785 and 91003992 also
failed before these changes, and have not been explained. 91001777 did not, and seems to have the cause of 90220204.

## Sick machines, and seeds from 200,000,000

Backups, time limits, isolation and the driver's grace period came in together, and we then ran fresh seeds while fixing what
they found. Each range ran on the code of that moment. The oracle was made stricter before the fourth.

| Seeds from | Run | Failed |
|---|---|---|
| 200,000,000 | 60,000 | 25 |
| 200,060,000 | 50,000 | 8 |
| 200,110,000 | 50,000 | 5 |
| 200,160,000 | 40,000 | 17 |
| 200,200,000 | 30,000 | 4 |
| 200,230,000 | 50,000 | 12 |
| 200,280,000, with all the changes below | 20,000 | 5 |

None gave a wrong value or a panic. These were faults of the runtime:

| Seed | Cause | Change |
|---|---|---|
| 200040369, 200054572 | An isolated task was blocked on one that its isolation kept from starting. The node was idle for three times as long as the last had survived, which was minutes. | An isolation ends once its task has been blocked for 10 s and nothing runs there. |
| 200073355 | A poison task on the only CPU always queued behind a rebuild. The wait counted as running time, so it was never isolated, and froze its node over 400 times. | A task with 16 strikes is isolated, whatever their lengths. |
| 200168986 | A driver woke from a pause and heard a verdict before its first tick. It took the pause for the node's silence, and so blamed an innocent task for a sudden crash. | Silence counts only until shortly after the last tick. |
| 200042142, 200168013 | A straggler was handed back, or its node failed. Its backup was killed, though it was the only attempt that was running. | The backup goes on. |
| 200101438 | After an isolation that could not begin, an idle node refused the next for seconds. | It refuses only while it has other work. |
| 200008327 | A reader reported a source as slow when it had not been told its address, and a value was made again. | Such a source is passed over. |
| None recorded | A rebuild that could not read its pack held values in memory for as long as the disk failed. | It only retains them. That case of `ReclaimAwaitsDisk` is gone. |

For the blocked task we first let in only the queued tasks that outranked it. 200054572 then stalled again, behind a child that
waited for a borrowed input. The rule that we chose has a cost: the owner is not told that the isolation has ended, so a later
outage still counts as an isolated strike. Such a strike is over 10 s long, and so is weak evidence.

In these the oracle was wrong, and now allows more:

| Seed | What it now allows |
|---|---|
| 200002637, 200144527 | A backup is killed while its straggler waits for a worker to start, on another node or the same one. |
| 200007771 | The idle node was outside the allocation within the last 5 s, and no head could lend it. |
| 200034215 | The task was sent on from a node that died within the last 5 s. |
| 200074631 | The submitter has no address for any node with a borrowed input. |
| 200008778 | A verdict has been forgotten, and the head is in a minority. |
| 200111995 | A dead node's only verdict was on an earlier incarnation. |
| 200036317 | A handle is a reference if its owner crashed and the node inherited the table. |
| 200181372 | A node that is still draining has dropped a dead driver's result. |
| None recorded | A dead driver's task waits until its submitter hears the verdict. Its workers wait out a minority and then the grace period. A time limit is enforced in the same poll as an end is heard. |

Twenty seeds were then still failing. Other seeds of those ranges, and 91001777, 91001785 and 91003992, passed, but may only have had
their timing shifted. We read the twenty, and changed no check. Eight were faults of the runtime:

| Seed | Cause | Change |
|---|---|---|
| 200293224 | A rebuild of a task with no retries kept away from the only node of its platform, which was on probation. It waited for departed nodes, which can take 5 minutes. | A rebuild has retries of its own, so it does not wait. |
| 200235344 | Promise 3. A holder died, and then the driver did. The grace period came on top of the holder's slack. | Within 21 s of a verdict for silence, a driver's results are parked as soon as it is reported silent. A stall alone still writes nothing. |
| 200267792 | Promise 3. A swamped head was missed only between two reviews, so nobody pinged the dead driver. The head's clock ran slowly meanwhile. | Any loss of the head since the last review counts. |
| 200223386 | Promise 3. With no head, a node held a value while it waited for a dead owner to list it. | Such a hold counts as a silent one, if the value's owner is on the same node. |
| 200294724 | A head woke from a pause of 31 s, and took the late answers that had waited it out for an overload. | After a pause of 6 s, nobody is late for the first second. |
| 200167598 | A wide task was recalled within 2 ms each time, and then asked after its input for 50 ms. No tick found it in a queue, so its job never borrowed the idle node. | A hand-back begins a wait, as well as continuing one. |
| 200168125 | A reset of the driver's connections struck two attempts of a task at once, and a node was isolated for it. | A task is held back for a moment while all of its strikes may be resets. |
| 200174547 | An attempt that waited for its turn to be isolated counted as using a CPU, so nothing was recalled for that CPU. | It counts as blocked after 250 ms. |

For 200168125 we first asked only about nodes that had already answered. That changed nothing, since the ruling comes before the answer.
Two gaps are left. An owner on another node is not told that a hold like that of 200223386 is stalled, which would take a new message.
And a head that is behind only in spells of less than 2 s is never missed, though its verdicts are late.

The other twelve are open. In these we think that the runtime follows a stated policy, and the oracle fails to see that it applies.
Nobody has reviewed the arguments, so the oracle is as it was, and all but 200280989 still fail. That one passes only because its timing shifted.

| Seeds | Exemption that is missed | Why |
|---|---|---|
| 200214717, 200252164 | `JobAwaitsQuorum` | It does not follow an adopted copy, or a child's borrowed input. With the limit raised for one run, both end, after verdicts at 322 s and 379 s. The dead nodes' addresses had been taken by new ones, which a real head's probe takes for proof. The simulator's does not. |
| 200282067, 200296468 | `NodeRunsAncestor` | Another thread of the worker submitted the task. The runtime takes it for a child of the running task, as it must for a pool of threads. The oracle gives it no parent. |
| 200042823 | `NodeFailedTasks` | The driver was paused, and excluded the node 75 s after the failures. The oracle counts from the failures. |
| 200171224 | `TaskAwaitsVerdict` | The attempt is shelved on a node that has no head. The oracle asks only about the last attempt's node, and that one had been handed back. |
| 200272935 | `TaskAwaitsIsolation` | The attempt is on its owner's node, where the oracle does not see it. It does wait beside a node that joined later, since an isolation that is clearing its node is not recalled. |
| 200245292 | `TaskTriesDeadNodes` | The task tried one dead node and one paused one, in 5.9 s. The oracle wants two dead ones. |
| 200280989 | `NodeIsolatesTask` | One strike came from a node that was silent because it had yet to be admitted. The oracle does not count that. |

In 200195311, 200271475 and 200276398 the oracle is right: an innocent task fails with `NodeCrashedError`. We looked for evidence that
would have cleared it, and found none. No isolated attempt had finished, and the nodes under it went on dying after the hold. In 200271475
the last one died 0.2 ms after it was given leave to begin. Only a higher number of nodes, or a longer hold, would make this rarer than one seed in 30,000.

Of 30,000 fresh seeds from 200,300,000, five then failed. All five also fail without these changes.

| Seeds | What happens |
|---|---|
| 200315337, 200323302 | An innocent task fails with `NodeCrashedError`. |
| 200320185, 200304439 | A task keeps away from its owner's node, and the oracle sees no cause. In the first, another thread submitted it. The second has not been explained. |
| 200306246 | A read fails after 12 s. The head was down and every node that the driver knew had died, so it took itself for cut off. The error came 1.1 s after a head was back. |

Three more were seen and not fixed, though their seeds now pass. In 200102018 a task with no retries waited for a departed node, which
can take 5 minutes, since every live one was on probation. In 200045430 a job had no allocation for 28 s on a cluster of two CPUs.
In 200277292 a rebuild that had found a store full failed with a platform error for which the oracle saw no cause.

## A backup beside a draining node

In seed 6814 a straggler's node began to drain, and then crashed in silence. A draining node has no seat, so it could not be seen to be a
suspect, and the backup was stopped as an overrun although no other attempt was running. Such a backup now runs on.

## Two seeds that the leases brought up

Seed 1913 is [H46](bugs/H46-slow-look-at-a-borrowed-input.md).

In seed 1858 a task that does bring its node down fails with `NodeCrashedError`, and the oracle refuses that since the task had downed only one node. Random
faults took the other three: 1 ms after it was sent, and 20 ms and 10 ms after it began. Their timing does not tell those from the task's own doing, as in
[L8](bugs/L8-innocent-tasks.md). The deaths were of two kinds, though, and on a task's only node that now counts in its favour.
Also, the hold before its last attempt had passed with no node up, which is [S12](bugs/S12-hold-with-no-node-up.md).
