# Paging and billing

**None of this is in the product yet.** It is three commits in [patches/paging-and-billing.patch](patches/paging-and-billing.patch), which `git am` applies to d6c77066:
`tenure head --metrics`, the alert rules with their runbook, and `tenure usage` with format 3 of the history. There was no time left for the full tests.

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
| A job that spans two periods | It counts whole in the period of its end. | The history has only totals, so a split would be a guess. A service that runs for months is billed late. |
| Reading the history | The command asks for 128 records at a time. | One answer must come within 5 s, which a month of jobs in a bucket would not. |
| Records of formats 1 and 2 | They are counted as unmetered jobs. | Taking `busy_seconds` instead would bring back the wrong figures with no sign. |

The trial's three tasks now cost 4.02, 0.204 and 0.032 CPU seconds. They had a worker for 2.01, 2.04 and 2.05 s.

## Wrong guesses

- The first rule for unmet demand was "wants CPUs, and has none". Under Prometheus it fired for an idle driver, which also wants some CPU.
  The rule now needs a reason for waiting. A task that fits no node has none, so **it causes no alert** until the head is told of such demand.
- A worker that crashes is removed before its run is recorded, which resets its clock. So such a run has no `busy_seconds`. The meter is apart from that clock, and bills the run.
- The test of `history_ok` moved the folder away just as a job ended, and the gauge stayed at 1 in one run of two. The head had checked the folder, asked the nodes for
  the job's lines, and then made the folder again to write them. That gap between the check and the write is older than this work, and is still there.
  The older jobs are then missing from `tenure jobs --past` and from a bill, with no error, until the real folder is back. The test now waits for the lines first.

## What was run

All of it ran on a busy machine, with the three commits together on 2ca90ed1. They were rebased afterwards with no conflict, and not built again.

| What | Outcome |
|---|---|
| The native module's build, clippy on the workspace, ruff and mypy | They passed. |
| `test_alerts.py`, with Prometheus 2.42 and etcd on loopback | All 6 cases passed, in the second run. Each of the nine alerts fired for its cause, and none for a drain. In the first run 4 of 7 failed, and they passed once the wrong rule above and a random token in the tests' helper were mended. |
| `test_usage.py` | All 7 cases passed, in the second run. In the first, 2 failed: one with that token, and one whose task never started, probably for the same reason. The test of an idle actor was added later, and has never run. |
| `test_monitoring.py` | All 14 cases passed in the first run, and 13 in the second, as told above. The changed test has not run since. |
| `test_dashboard.py`, `test_observing.py` and the check of the documents' links | One case failed, with a `TypeError` in the tests' helper. That is mended, and has not run since. The others passed. |
| The tests of `test_job_history.py` that open formats 1, 2 and 3, and remove old jobs | All 4 cases passed. |
| `tenure usage` on 47 variants of a record of format 3 | 35 gave the expected result, and 12 were named as damaged. None was misread. |

## What was not run

- **The rest of `tests/operations`, and all of `tests/security` and `tests/membership`.** The dashboard's HTTP server has changed, so these matter.
- **The crates' tests**, which were only compiled, and the simulator. So the three new unit tests have never run. The two changed lines of `protocol.txt` were written by hand: run `make pin-protocol`.
- The `fuzz` crate was not compiled, and the first two commits were not built by themselves. The new tests were not each seen to fail on a broken build.
- The rules were not run with their real waits, which are up to 15 minutes. The tests shorten each to 5 s.
- Alertmanager, Kubernetes' probes, systemd, a history in a bucket and a real GPU were not tried. Prometheus did not scrape over HTTPS, though Python's client did.
- The drain of a node that runs a submitted script was not tried under the rules.
- The meter adds a few additions to each task's path. Its cost was not timed, and nor was a scrape of a large cluster.
- Nobody who did not write this has set it up from the documents, or checked it under faults.

## A second reading

A second reader read the meter, the bill, the HTTP server, the monitoring port and the rules, and ran nothing. The metrics' counters, the etcd probe and the tests were not read.
The design is sound, and the token is checked before any work is done. It should land only after the runs listed above, and with these mended or listed.

- **A job can be billed twice, though the manual says that it cannot.** A record that was saved as running, and not again for 10 minutes, is billed as lost at its last save, unless this head knows that it runs.
  If it belongs to another cluster with the same history, and ends later, it is billed whole again in a later period.
- **A bill can be too low with no error**, after a node's death or a change of head. The manual says so, but by this project's rules that is a wrong answer, and needs a row.
- **Callers with no token can end a scrape.** The port has 32 places, and a new connection ends the oldest, even one that has shown the token. Enough of them during each scrape would page for `TenureNoLeader`.
- Each bill reads the whole history, whatever its period.

The gap between the head's check of its folder and its write is in the product, and is paging-51. The next check then takes the new folder for one that has been mounted, so no error follows.
