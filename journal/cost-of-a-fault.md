# What one lost node costs the main job

## The problem

The main job loses one node of eight half-way. That node has the ends of all the chains that it has finished, which is a sixteenth of the job, and each was run again from its start.
After a pause those rebuilds began only at the verdict, 6 s later, which in the full job is just when its readers want them.

The figures below are from the main job's plan with steps that sleep: 1,600 scenarios, steps of 4 ms, and 8 nodes of 2 CPUs on four busy cores. The fault came about three tenths
of the way through. Each is one run, and only the share of work that was repeated is reliable.

| | Before | After |
|---|---|---|
| Work repeated after a kill | 3.1% | 0.3% |
| Work repeated after a pause | 3.0% | 0.2% |

## Replicas of the ends of chains

A value that the program holds gets a [replica](replicas.md) once the tasks before its own have taken 100 times the cost of a copy. By the estimate of 200 µs for a copy, that costs the main job 0.4%, and any job at most 1%.

| Option | Outcome |
|---|---|
| [Spares](spares.md), as built before | They were a mechanism of their own. Replicas now exist, so this is one more condition. |
| Copy to the owner | Not built. Every chain's end would cross the driver's link, and take room there. |
| Count the task's own time too | Not built. Every result of a wide map would be copied, though those are rebuilt side by side. |
| Any size that the work pays for | Built first, and repeated only 0.1%. But it doubled the memory of large held results, and five of the simulator's cases no longer replayed anything. |
| **Up to 128 KiB** | Chosen. That is 95% of the main job's chains. |

## Rebuilding before the verdict

At a verdict, the owner rebuilds at once whatever its pending tasks will read. It now does the same after 3.5 s of silence, or when the node's port refuses a call. Until now only a result that
somebody was already reading was rebuilt then. A shorter wait than 3.5 s was not tried: a job with other work loses nothing by it, and [K50](bugs/K50-repeat-after-a-stall.md) shows what it protects.
A stall of between 3.5 and 6 s now repeats more finished tasks than before.

## A silent machine with several nodes

[Between real machines](features-on-machines.md), a task that only computes sometimes took over 2 s to run again. A node waits up to three times as long when four or more peers are late together,
in case it is itself the slow one, and one machine's nodes were enough for that. It no longer does if all the late peers share one other machine, and some other peer is on time.

With three network namespaces of four nodes each, and one of them stopped, the slowest call of 0.3 s took 2.42, 2.52 and 2.53 s before, and 1.71, 1.79 and 1.81 s after.
That was not repeated on real machines. Two machines that fall silent together still get the longer wait.

## The full job

On a quiet machine of 32 cores, three alternating runs of 0496515b and 0cb4632c. Many other changes lie between those commits, so this does not isolate these.
With a node paused, the share of the limit went from 0.91, 0.87 and 0.83 to 0.92, 0.93 and 0.94. With one killed it went from 0.52, 0.74 and 0.94 to 0.88, 0.91 and 0.85, which misses the goal of 0.93.
The host disturbed at least the first of those runs. What the replicas cost when nothing fails has only been estimated.
