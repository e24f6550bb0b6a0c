# What submitted jobs deliver, and what survives an upgrade

A tester of the operator's tools read the fixes of relaunch-1 to 18, outcome-1 to 8 and tools-1 to 23, and tried them on real processes at 0da81b0d and 652fb6c0.
The finds are cron-1 to cron-35 in `journal/bugs/`. Their kinds are model-labelled. Each has a control that passes. The causes come from reading, and neither
the fixes nor most of the ways round were tried.

The tests are in `tests/resuming/test_deliveries_of_scripts.py`, `tests/resuming/test_hidden_sources.py` and `tests/operations/test_second_launches_and_restores.py`.
Those of cron-1, 2, 20 and 31 rely on how this release saves files, so they cannot judge 0.2.0. For the first three, separate scripts did.
cron-34 and cron-35 come from trying the first fixes of these finds, at 2076587a. Their tests are in `tests/resuming/test_old_and_copied_runs.py`.

## What held

- **Exit statuses under faults.** Two runs of four minutes each had two heads, an etcd of one member and three nodes. One kept its history in a folder, and the other in MinIO.
  Nodes were killed, paused, drained and sent SIGTERM, leaders were killed and paused, and MinIO was stopped. Of 127 submissions, eight were refused while MinIO was away, and none of those ran.
  A checker compared the others with what the scripts noted themselves. Every status was right and stayed so, no two launches overlapped, no script ran after `wait` had returned,
  and no answer mixed two draws. Of those that ended by themselves, each had the right outcome in the history, and only the successes' runs were closed.
  The checker flagged one job, whose kill failed during an outage and was recorded later. The manual allows that.
- **An upgrade from 0.2.0**, in a folder and in MinIO, with the same etcd and node's folder. Records, logs, runs and the statuses 0, 3 and 137 were kept.
  `wait` took up an unfinished job, which ran no saved task again. Pruning worked, and `tenure down` stopped a cluster of 0.2.0.
- **The history** had each of 50,000 lines once after three takeovers.
- **A paused MinIO** held up `jobs --past` for about 5 s. A job that ended meanwhile succeeded with its file.
- **Two users and a head of root's** shared a folder of mode 2770 for a submission, and two users shared one for a run.
- A script's daemon outlived a later script's failure, and a script could start a local cluster.
- Files with spaces, line breaks, `*`, `[` and `%` in their names, and one of 130 MiB, reached a bucket.
- The fix of cron-2 kept all of 2,500 files after a second SIGTERM, and after a drain's timeout.
- A third run under faults, of three minutes in MinIO at 2076587a, had 63 submissions and the same result.

## Failed runs

- The first try with two users failed in its control, since the folders above the run were closed to them.
- The control of cron-22 failed at first. That was another bug, cron-26.
- One try of `tenure up` on 0.2.0 chose a port of 127.0.0.1 that another cluster had. That cluster's head refused the driver and one command for their secret. The test now lets `up` choose its port.
- One try of `tenure.output` wrote nothing to its draft by mistake, and was not repeated.
- After its fix, the test of cron-2 failed once with status 1. The second node had not come to stand by, and the test gave `wait` no `--run`, which the manual then requires. It does now, with the same assertion.

## Leads

These were seen once, and have no test:

- `tenure wait` says that a job with no run "was lost with its machine" if it had succeeded and its node has since drained.
- After a kill that could not be recorded says to repeat it, the repeat fails with "no running job" once the first has been recorded.
- A script's own `_parent/x` and its `../x` are saved under one name.
- `tenure runs` of a bucket that does not exist says that there are no runs, on 0.2.0 at least.
- A submitted script's folder has a path that is 67 characters longer than in 0.2.0, which leaves no room for a Unix socket there.

These were only read:

- `WrittenFiles._clear_the_way` takes time for each pair of a new file and one that has gone.
- A script that only deletes files through a link that became a copy does not fail.

Cuts of the network, a restore of etcd, NFS, systemd and Slurm were not run.
