# The operator's tools, where two features cross

A tester read the commands, the history, the submission of jobs and the caps at e24b8baa, and tried the likeliest breaks on real processes.
Each find has a control that passes. The causes come from reading, and neither a fix nor most of the ways round were tried.

| Id | Kind (model-labelled) | What happens |
|---|---|---|
| [tools-1](../bugs/tools-1-rolling-restart.md) | crash or hang | A restart of the nodes one at a time strands a submitted job. |
| [tools-2](../bugs/tools-2-ignored-files-are-submitted.md) | security | A submission includes every folder whose files git all ignores. |
| [tools-3](../bugs/tools-3-finish-run-after-a-kill.md) | lost data | A killed driver closes its run and deletes its checkpoints. |
| [tools-4](../bugs/tools-4-files-beside-the-folder.md) | lost data | What a submitted script writes beside its folder is deleted. |
| [tools-5](../bugs/tools-5-relative-run-of-a-submission.md) | lost data | A submitted script with a relative address never resumes. |
| [tools-6](../bugs/tools-6-wait-ignores-its-run.md) | wrong answer | `tenure wait` ignores `--run` while any node remembers the id or the name. |
| [tools-7](../bugs/tools-7-restored-run.md) | crash or hang | A job whose run is restored from a backup is never taken up. |
| [tools-8](../bugs/tools-8-kill-and-restart.md) | wrong answer | A killed job runs again after its node is restarted. |
| [tools-9](../bugs/tools-9-shutdown-as-an-exit-handler.md) | wrong answer | A job that dies of an error is recorded as a success. |
| [tools-10](../bugs/tools-10-kill-by-the-submissions-name.md) | wrong answer | A kill by the submission's name never reaches the head. |
| [tools-11](../bugs/tools-11-new-default-account.md) | other promise | A new default account does not reach running jobs. |
| [tools-12](../bugs/tools-12-live-job-called-lost.md) | wrong answer | A live job is called lost by a head that it has not reported to. |
| [tools-13](../bugs/tools-13-wait-with-no-head.md) | other promise | `tenure wait` exits with 1 at once if it starts while the head restarts. |
| [tools-14](../bugs/tools-14-output-of-an-own-run.md) | other promise | The output of a job with its own `--run` cannot be shown after its nodes restart. |
| [tools-15](../bugs/tools-15-submissions-inside-submissions.md) | other promise | Each submission contains all the earlier ones. |
| [tools-16](../bugs/tools-16-file-with-the-same-time.md) | lost data | A replaced file with the same size and time is not saved. |
| [tools-17](../bugs/tools-17-cap-below-queued-tasks.md) | crash or hang | A cap that is lowered below queued tasks stops the account's other jobs. |
| [tools-18](../bugs/tools-18-logs-of-many-jobs.md) | lost data | The history loses most lines when over 16 jobs print on one node. |
| [tools-19](../bugs/tools-19-nodes-with-their-own-user.md) | lost data | No checkpoint is saved if the nodes run as another user than the driver. |
| [tools-20](../bugs/tools-20-drain-and-a-scripts-files.md) | lost data | A drain deletes a submitted script's files and its last output. |
| [tools-21](../bugs/tools-21-unreadable-record.md) | other promise | One record that cannot be read hides the whole history. |
| [tools-22](../bugs/tools-22-submissions-that-are-left.md) | other promise | A job with no run leaves its folder on the node for good. |
| [tools-23](../bugs/tools-23-many-arguments.md) | other promise | A submission with many arguments blames a sound node. |

The control of tools-1 failed once, because the test could not tell the machines apart and could drain the standby first. That was corrected.
Its case had failed with both nodes drained, but the corrected test has run only on code that passes it.

At 51e702ff, only the tests of tools-11, 17 and 19 still fail. A page that names the commit of a fix gives the likely one, with no bisection.

## What held

- **Maintenance under load.** For 80 s, two jobs ran chains on three nodes, under two heads, an etcd of one member, a history and a policy. There were 12 drains,
  14 restarts of the leading head and 5 changes of policy. Every value that was read equalled the driver's own, each of the 4,995 tasks ran once, and the capped
  account never passed the highest of its caps. This was one run, with no pauses or cuts.
- **Caps** worked with nested tasks, generators, actors, fractions, pinned tasks, polling, and the kill of a paused driver.
- **`tenure drain`** outlasted the death and the pause of the leading head.
- **The history** kept its lines and counts over a `tenure down` just after a job, and over a node's verdict and return.
- **Submissions** were right with 40 jobs sent eight at a time, a folder of 95 MiB, 60 MiB of output, odd arguments, and a named actor after a paused machine.
- **Folders.** A head, its history and a node shared one. A cluster outlived the folder in which `tenure up` had run.

## Leads

These were seen once, and have no test:

- A job with no run had its node paused for a minute. `tenure wait` said that it "was lost with its machine", and the job then succeeded.
- A script printed 200 MiB at once, and only 64 MiB were kept, although the storage was sound.
- After the load, one record had 1,088 runs for 3,456 tasks. The manual allows that for nodes that died before a change of head, but these had all drained.

These were only read:

- `tenure down` stops the nodes first, so a running job's last minute of lines would miss the history.
- Since 9fc8d58d, a job with no run is kept in a folder that its node removes. The files that its script wrote would go too.
- A standby that is draining may take a launch, and so use up a restart.
- A script that is a link is sent with its target's folder, and would read that folder's settings.
- `tenure logs --job ID` refuses a submitted job with two launches as ambiguous, and shows only the last once it reads the history.
- Submitted drivers listen on any port, where `deploy/environment` assumes a firewall. With `TENURE_PORT`, a node could run only one.
- An old record that cannot be read or removed stops the pruning of all later ones.

An upgrade between two real builds, a restore of etcd, buckets, systemd and Slurm were not run.
