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
