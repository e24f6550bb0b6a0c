# Paging and billing

## The problem

An operator's trial of b2aa64cc found that nobody could go on call for it, or charge for it.

- Metrics were served only on loopback, and only by the head that led. Rules on them missed a short job that failed, and the loss of both standbys.
- Two-second tasks of 2 CPUs and of 0.1 CPU, and a parent that was blocked, each had about 2.1 `busy_seconds`.
- The dashboard gave 115 GiB of store for 1.5 GiB of nodes, since it counted the drivers.

## The decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| HTTP and the text format | `hyper` and `prometheus-client`, for the dashboard too. | Our own parser and writer are deleted, with the fuzzing of that parser. The writer had replaced quotes in labels with `_`. |
| Whether etcd is up | A thread reads one key every 2 s, only with `--metrics`. | The election cannot tell, since a standby calls etcd only when a caller is stranded. |
| What a standby reports | Only its own gauges and counters. | If it asked itself for the roster, it would take that call as a reason to challenge the leader. |
| The alert for a failed job | A gauge with the time of the account's last failure. | `increase()` of a counter misses a series that first appears at 1. With no policy, an account is a user's name, so it cannot be started at zero. |
| Counters after a takeover | The new leader takes a running job's counts as its baseline, at the first scrape that comes 5 s after the first report. | Nodes report totals, so counting from zero would add the whole job to the rates again. The price is that those seconds are in no counter. |
| What is billed | The CPUs asked for, times the time for which the task was neither blocked nor starved. | Measured CPU time would make a task free that reserves 32 CPUs and sleeps. |
| A job that spans two periods | Seconds count in the hour in which a head first saves them, and the record keeps a running total for each hour. | The first version billed a job whole at its end. See [the second reading](#a-second-reading). |
| Reading the history | The command asks for 128 records at a time. | One answer must come within 5 s, which a month of jobs in a bucket would not. |
| Records of formats 1 and 2 | They are counted as unmetered jobs. | Taking `busy_seconds` instead would bring back the wrong figures with no sign. |

The trial's three tasks now cost 4.02, 0.204 and 0.032 CPU seconds. They had a worker for 2.01, 2.04 and 2.05 s.

## Wrong guesses

- The first rule for unmet demand was "wants CPUs, and has none". Under Prometheus it fired for an idle driver, which also wants some CPU.
  The rule now needs a reason for waiting.
- A worker that crashes is removed before its run is recorded, which resets its clock. So such a run has no `busy_seconds`. The meter is apart from that clock, and bills the run.
- The test of `history_ok` moved the folder away just as a job ended, and the gauge stayed at 1 in one run of two. The head had checked the folder, asked the nodes for
  the job's lines, and then made the folder again to write them.

## A second reading

A second reader of the first version found four faults. Each was mended before it landed.

| Fault | Remedy |
|---|---|
| A job could be billed twice. One that had not been saved for 10 minutes was billed as lost, and whole again when it really ended. | The bill no longer depends on a job's state. An hour that has passed never changes, so periods must be whole hours. A service that runs for months is now billed as it goes. |
| After a change of head, the saved total was only a floor. So new work was free until the live nodes had made up for the dead ones. | The record of a running job has each node's part, and the next head adds to it. That takes about 80 bytes for each node, and is dropped with the outcome. |
| Callers with no token could end a scrape, since a new connection ended the oldest of 32. | A caller that has shown the token keeps its place. |
| If the history's folder went between the head's check and its write, the write made a new one (paging-51). | The write goes through a descriptor of the folder that the head saw. |

Each bill still reads the whole history, whatever its period.

## What was not run

- The rules were not run with their real waits, which are up to 15 minutes. The tests shorten each to 5 s.
- Alertmanager, Kubernetes' probes, systemd, a bill from a bucket and a real GPU were not tried. Prometheus did not scrape over HTTPS, though Python's client did.
- The drain of a node that runs a submitted script was not tried under the rules.
- The meter adds a few additions to each task's path. A scrape of a large cluster was not timed.
