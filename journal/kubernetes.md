# Kubernetes, and the operator's manual

## The problem

The only help for Kubernetes was one example pod, which had never run. A platform team wants an image, a chart that passes the "restricted" standard, and evidence that both work.

## What we chose

| Choice | Why, and what we left |
|---|---|
| A chart, and no operator | Heads elect their own leader, and nodes drain on SIGTERM, so an operator would have nothing to do. |
| A headless Service, with each head's name in `TENURE_ADDRESS` | A Service that follows the leader's readiness would add seconds of probes to a takeover that takes one. |
| A suspended CronJob as the template of a pool that scales | `kubectl create job --from` copies it, so a node's pod is described once. `count` counts Jobs and not pods, since a quota can keep a Job's pod from ever existing. |
| The secret as a mounted file | A variable could not be changed under running jobs. |
| No certificates | A restricted pod has one user, so a task could read any mounted key, and a node refuses such a key. An init container could hand it over once, but does not run again when the container restarts. |
| `maxSurge: 0` | A full cluster, or `hostNetwork`, has no room for an extra pod. |

## What was run

Kubernetes 1.34.3, Helm 4.2, CoreDNS 1.8.4 and containerd 1.6.20 ran with Debian's kernel 6.1, on one machine under QEMU's software emulation.
Buildah built the Containerfile on a base of Debian's Python, since no registry could be reached. So the default base image and Docker were not run.

- A job ran on restricted pods with volumes of mode 777, and the nodes offered their requests.
- Both nodes and both heads were replaced by `kubectl rollout restart` under a job, and each of its 123 tasks ran once.
- `tenure scale` started a pod with the commands of `deploy/pools.toml`, and the pod left when it was idle.
- Outside the test, we changed the policy and the secret with no restart, and ran `hostNetwork`, a single head, and a release with no heads.

The test's steps first ran one by one, with a quick build. The whole test then ran three times with the wheel of `make wheel`:

1. Every pod crashed, because the test's stand-in for a base image lacked `librt`. The Containerfile now starts `tenure` as it builds.
2. An assertion with no message failed, and its logs were not kept. By its time it was the pool's `count`, which ran as soon as the pod had ended and before its Job could be marked complete. The test now waits for that.
3. All four steps passed in 5 minutes, and each of 117 tasks ran once.

We did not run several machines, GPUs, a managed service, or a history or Prometheus in pods.

## Memory: the emulator misled us

Kubernetes sets `memory.oom.group`, so one kill by the kernel ends the whole container. A node there acts at 80% of its limit.
Under emulation, 1, 5 and 10 tasks that each mapped twice a 1 GiB limit all got `OutOfMemoryError`, and the pod lived. But emulation slows the tasks' growth, and not the node's clock.

So we repeated that at full speed on three cores, in a control group of version 1, with the same margin. The table counts the kernel's kills in one run each. Any kill would have ended a pod.

| Limit | 1 task | 3 tasks | 8 tasks |
|---|---|---|---|
| 1 GiB | 0 | 0 | 6 |
| 4 GiB | 0 | 0 | 6 |
| 16 GiB | 0 | 0 | 0 |

With 4 GiB and 8 tasks, one task got `WorkerCrashedError` and not `OutOfMemoryError`. We did not trace that.

The node kills one worker and waits for its memory, while the others go on growing. We built none of these remedies:

- Killing without that wait would cost innocent tasks whenever one greedy task is slow to die.
- Stopping all workers does not stop `MAP_POPULATE`, which only a fatal signal interrupts.
- `RLIMIT_DATA` counts reservations, so it would fail sound programs.
- A budget below the pod's limit only widens the margin.

The kubelet's `singleProcessOOMKill` should remove the cause, but a chart cannot set it, and we did not run it. So this stays open as platform-81.

## The documents, tried by a new reader

Paging, certificates and scaling were set up from their pages alone, with three heads, etcd and Prometheus. They worked, and four alerts fired for their causes:
`TenureJobFailed`, `TenureBadPolicy`, `TenureEtcdDown` and `TenureNoLeader`. A revoked user's job ended in about a second. The pages lacked these facts:

- `install` needs `-D` where `/etc/tenure` does not exist yet.
- A scaler that uses a person's certificate stops when that person is revoked, and the machines that it starts need a node's identity.
- `tenure_nodes{state="dead"}` counts nodes that have drained.
- `tenure_history_ok` is 1 on a standby that has never tried its history.

The commands of docs/production.md were cut from the page and run on four emulated machines under systemd, with three etcd members. After the leader was stopped, `tenure status` answered in 1.5 s.
The steps for an upgrade were run on plain processes, from 0.2.0 to 0.3.0. The old job's 80 tasks each ran once, and drivers of both builds found their own cluster in one `TENURE_ADDRESS`.

## Not built

Machines do not move between builds by themselves, and a driver cannot be behind NAT.
