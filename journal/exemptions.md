# Checks that can fail, and exemptions that can be seen

## The problem

The simulator checked promise 3 only after 30 s in which nothing ran. Most seeds never came to such a rest, and an owner that freed
nothing while it had any pending task passed. Nothing checked that a ready task reached an idle node. The oracle's excuses were
booleans spread through its checks. Several were global: one fault anywhere turned off the checks for needless kills and
needless rebuilds for the rest of the run.

## What it does now

- **Each result has its own 30 s**, from the end of its last reference (`oracle/reclaim.rs`). A quarter of the seeds add a job that
  keeps an owner busy for 40 s. The oracle must ask the owner's node which tasks are pending, since a task can fail or be wanted
  again without any process seeing it. A core that wrongly kept a task pending would fool that check, so the old one at rest stays.
- **No ready task waits 5 s** beside an idle node that fits it (`oracle/starvation.rs`). Idleness is worked out from what the workers
  are really running.
- **Every kill, in every seed,** needs a reason that concerns that worker (`oracle/kills.rs`).
- **A check first applies its rule as worded.** Only if that fails does it look for an `Exemption`, so the counts are of cases that
  needed one. A test ties each to a row of [the guarantees](../docs/design/exemptions.md).

| Planted bug | Seeds to find it | Found by |
|---|---|---|
| An owner frees nothing while it has any pending task | 2 | Reclaimed |
| Queued work is never recalled | 11 | NoStarvation |
| A cancellation kills without force | 13 | NoFalseDeath |
| Any node's verdict kills every worker | 2 | NoFalseDeath |

With the first of these built into the wheel, all six cases of `tests/test_reclaiming.py` fail on real processes.

## What the check for waiting found

At first 44 of 3,000 seeds failed. About half were the check's fault: it counted a node whose store was too small as fitting, and a
node with no free CPU as idle for a task that needs none. Three were bugs, each now with a script in `cases/busy.rs`.

| Bug | Fix |
|---|---|
| A task that needed two CPUs was sent to a node with one free, recalled, and sent there again, while another node was empty. | Prefer a node with enough free. |
| A short task behind another job's long one was recalled for a node with no worker yet, and then sent straight back. With nothing outstanding, placement had forgotten how long it had waited. | Handing a task back does not end the wait. We first kept the wait only while a task was ready, but one with a borrowed input is not ready while it asks the owner again. |
| A task whose value fitted only a departed driver's store waited five minutes for that driver to restart. | Drivers are not waited for. |

Three other causes are stated as exceptions, though they could be fixed. In 4,000 seeds, 7 needed `NodeSavesUp`, 2
`NodeWithholdsOutcomes` and 10 `NodeAvoided`. The first matters most. A wide task that is queued on a node fills its submitter's
window there, so narrow tasks are not sent to use the idle CPUs.

Of 14,000 new seeds from 70,000,000, six failed. Five met causes that the conditions had missed: a node's CPUs kept for tasks
that are downloading, a node that lacks an owner's address, and a second attempt that is followed but has not started. The
conditions were widened for those. **70012380 still fails.** A submitter believed that others wanted one of a node's two CPUs when
they had both, so it did not recall its task for a CPU that was free elsewhere.

## Seed 56850916

A worker was given a value whose owner, another worker, had died 13 s before. A handle inside it had been freed after the slack, so
the worker was killed, with all that it owned. The oracle did not allow that for a worker's own handle.

Widening the excuse makes the seed pass, but the kill was needless. Only a node's death was announced to borrowers, and not a single
worker's. Now a dead worker's node tells every node that is listed as holding one of its results. A borrower starts no task with
such an input, and takes back the attempts that have not started. With only that change made to commit 4e586d4, the seed passes under
the old oracle. Three scripts in `cases/covers.rs` pin it. The kill remains only where a cut holds the news up for most of the slack.

## How far the scope goes

- A node reports only how many rebuilds it has begun. We first required the reason to concern a task that was pending again, and 31
  of 1,599 seeds failed, most with no such task left by the end of the poll. So the reason may concern any task of that node.
- Whether a node is being avoided is the submitter's own word. The oracle bounds only for how long that is believed.
- Conditions are checked against the faults that were injected, and not against the messages that they really delayed.

Most of these have since been fixed. See [outliers](outliers.md).
