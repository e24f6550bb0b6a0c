# Submitting a job

Nobody could start a job and close their laptop. Something on the cluster has to start the script, and something that outlives that machine has to start it again.
The options were weighed on paper, and only the last was built.

| Who supervises | For | Against |
|---|---|---|
| A task, with the script as its subprocess | No new mechanism | A task ends with its owner, which is the laptop. A process that detaches from it is what `tenure kill` hunts down. |
| The head | It knows at once of a dead machine | It would have a queue that needs a backup, or scan every run after a failover. It could not find a run at `--run`. |
| Every node watches every submission | Any survivor restarts it | 2,000 nodes would poll the storage for each job. |
| **One node runs it, and four stand by** | The cost does not grow with the fleet, and the head keeps nothing | If all five die together, nobody restarts it until somebody runs `tenure wait`. |

Supervisors take turns by the claims and leases that already fence a run's drivers. The outcome is a claim too, so a paused machine that wakes can neither
overwrite it nor use up a restart.

The node's part is only a relay to one Python process, which it starts on first use. The laptop may not mount the history folder, so the script's folder, its
output and its outcome all pass through that relay.

## Smaller choices

- **A lease alone is not enough to take over.** After a full disk, a standby could win the first write and stop a healthy script, or declare it lost. So it first asks the node that has the launch.
- **The ids of a job's launches start with the job's id.** `tenure kill` and `tenure jobs --past --job` then find them, with no table in the head. `kill` also tells the agents, since a job may be between two drivers.
- **The exit status does not say whose error it was.** A damaged checkpoint and a `ZeroDivisionError` both give 1. Reading the traceback would be a guess, so the script leaves a note in a file as it exits.
- **Files that the script writes in its folder are saved.** Otherwise `open("report.csv", "w")` would succeed, and the report would be deleted with the copy.

No test was removed or replaced.
