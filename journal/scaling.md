# Scaling

## The problem

With 40 tasks pending, b2aa64cc said that a job wanted 6 CPUs, which was the size of its fleet. With no node that fitted, it wanted 0.0001 and had no reason for waiting. So nothing could start machines for it.

## The decisions

None of the options that lost was built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where demand is reported | Each heartbeat has up to 16 classes of waiting tasks, from the owners' queues and the runner's. | The allocator's reports are clamped and smoothed on purpose, and are on the path of every burst. |
| Which tasks count | Those that have their inputs and no room. | Counting every task that is out would count blocked parents, which hold no CPU. |
| Bursts, and a `count` that lags | Only what two rounds in a row lack is started. | Weighing tasks by their length knows nothing of a job's first tasks, which are the ones that find no node. |
| Who picks the node that leaves | The node, with `--idle-exit`. | A provider that picks a victim may pick a busy one. |
| A minimum for each pool | There is none. | Nodes that leave by themselves would be started again for ever. |
| Whether draining nodes count towards `max` | They do not. | If all of a pool were draining with nowhere to put its results, no node could ever be started to take them. |
| How a node names its pool | It offers the resource `pool:NAME`. | A field in the roster would do the same with more code. |

## Wrong guesses

- The first example for Slurm had no `--mem`. On a real Slurm only one job started on each machine, and the test waited for two more nodes. The test's Slurm now counts only CPUs, and the example asks for memory.
- The TOML library keeps Windows line ends inside a string of several lines, so the shell could not run such a command. That was the one fault among 25 variants of the file.

## What was run

| What | Outcome |
|---|---|
| From no nodes to 32 and back, as processes on four busy cores | It took 66 s in one run. No task ran twice, and all 34 results of 1 MiB were read after the last node had left. |
| The example's commands on a real Slurm with two `slurmd` (`make test-slurm`) | Four nodes came and went, and no task ran twice. |

The example for Kubernetes, `deploy/node-pod.yaml` and a real GPU were not tried. A drain does not yet move an idle actor any sooner, and `tenure submit` still needs a node that stays.
