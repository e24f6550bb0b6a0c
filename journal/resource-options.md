# GPUs, node affinity and fresh workers

## The problem

Of 42 public projects that use `ray.remote`, 17 use `num_gpus`. Resources here were only amounts, and workers differed only by job and group.

## Decisions

The rejected options were reasoned about, and not built.

| Matter | Chosen | Rejected |
|---|---|---|
| A task's GPUs and variables | They belong to its worker from its start. One `WorkerKey` says which tasks may share a worker. | Setting them for each task. CUDA and most libraries read them once, so a task would silently get an earlier one's. |
| Fractions | The runner fits them to single devices, fullest first. Submitters see only sums. | Sums alone: three tasks of 0.6 would run on two GPUs. |
| Finding GPUs | Counting `/dev/nvidiaN`, or the entries of `CUDA_VISIBLE_DEVICES`. | NVML or `nvidia-smi`, which would let a failing driver hold up a node's start. A container that shows devices which it may not open needs `--gpus`. |
| `max_calls` | The node counts as it assigns, so no task queues behind the last. It inherits the worker's table. | Counting in the worker, which would have to hand tasks back. |
| Hard affinity | A field of the template, which each search for "some other node" respects. | A resource for each node, as in Ray: a restarted node is recognised by its equal resources. `Template::home`: it has no lease and no window. |
| A lost result of such a task | There is none, since its owner's node keeps a copy. | A rebuild elsewhere, which could read another machine's files and deliver another value unseen. |
| The set-up hook | A set-up that the driver does not call. | A separate path, outside the check of state. |

## What was checked

Every test uses GPUs that do not exist. Detection was tried once, on a mock `/dev` in a private mount namespace. **No real GPU has been tried**, since none could be had.
`acceptance/gpu_check.py` is for that, and has never been run. The [generators' simulation](generators.md) draws `max_calls` and soft affinity. GPUs and hard affinity are tested only on real processes.

In `test_lacking.py`, the cases that expected `num_gpus`, `util` and a task's `runtime_env` to be refused now expect that of `accelerator_type`, `serve` and a task's `pip`.
