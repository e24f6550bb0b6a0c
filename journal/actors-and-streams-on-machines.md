# Actors, generators, orphans and sites on real machines

## The question

On one machine no packet is really lost, every node shares one kernel, and no site is far away. So only separate machines can answer this:
**do files, actors, generators, floods of tasks, checkpoints and replay keep their promises when machines are cut off, paused, slowed or lose power, and when a site is lost?**

Eight machines are the fewest for that: the drivers, the head, a witness that no fault touches, and five for nodes in three sites, so that a lost site takes two machines and leaves two sites.

## The promises, and how each was checked

The checker wrote none of these features. The clients are in `check/sites/` on the branch `field-clients-sites`. They ran at once, and each recorded what it sent and got back.

| Promise | Client, and what its record must show |
|---|---|
| One attempt of a task runs at a time, with its subprocesses and descendants. A backup spoils no file. | Tasks write files in eight parts, directly or from a shell's child, and each line names its attempt. They are flat, three levels deep, under a parent that returns early, or have `backup=True`. A file must be whole and from one attempt when its result is read, and again after the last fault. |
| A task that only computes runs again within 2 s of a silence. | Tasks of 0.3 s, with the time from each call to its value. |
| An actor keeps each caller's order, and runs a call at most `1 + max_task_retries` times. | Every call reports to a witness. Each answer must match its place in the witness's log, and a call whose error says that it has not run must be absent. |
| An actor has one process, a name has one actor, and an actor is gone within 30 s of its last handle. | Each process reports five times a second. Two jobs and their tasks create, share and kill six names. No two lives may overlap. |
| A call without retries fails within 10 s, and a result outlives its actor. | Each failure is timed. Random results of 150 kB are first read 35 s later. |
| A `Queue` loses, repeats and reorders nothing. | Two producers and a consumer share five places. |
| A stream loses and repeats no item, and never mixes attempts. | Tasks and actors yield 40 to 2,000 items, with and without backpressure. Some name their attempt, and must then end in an error if they run again. Some are first read 30 s later. |
| A fault never costs a right answer. | Rounds of 30,000 tiny tasks, of which one in 997 raises. Chained maps, a shuffle of 20 by 20, and the main job with 200 scenarios. |
| A resumed run is never mixed, and `replay` gives the task's value. | Each night's first two drivers are killed or paused. Its checkpoints mention one plain handle that repeats, and one that must be refused. A shuffle's last step is replayed after its inputs were dropped. |

Between machines the files are on a small server with no locks. `backup=True` allows sockets, so those tasks first truncate a local file, or start a process.

## The runs

The machines had 27 cores in all, and round trips of 20, 40 and 60 ms between sites. Their network is tunnelled, so the times are only a guide. A pause there freezes the programs, and is not `SIGSTOP`.

- **Plan A**, in 255 s: pauses of 4 and 31 s, a kill, a power cut, a cut of 56 s, and a slow machine for 35 s. Then a power cut of the head with a node cut off for 14 s, and a site that is cut off and loses power.
- **Plan B**, in 225 s: pauses of 38 s of a node and of a site, a pause of 3 s, a kill, a power cut, a site cut off for 53 s, and a power cut of the head and a node. Its 50 writers each take 8 s, so every pause catches many.

| Run | Commit | Faults | Wrong files | The rest |
|---|---|---|---|---|
| One machine, with real files | 8b5ac06c | In 150 s: `SIGSTOP` for 3 to 30 s, and kills of nodes and workers | 0 of 4,779 | Two trials of `late_leaf.py` were right. Its four cores were overloaded, and the slowest of 3,168 computing tasks took 9.3 s. |
| 1 | 8b5ac06c | A | **1 of 11,330** | **Two actors ran beside their successors.** All else was right: 150,492 calls, 134 queues, 2,030 streams, 172 rounds of maps, 5 nights and 25 replays. The slowest failure of a call took 9.2 s, and the slowest of 5,763 computing tasks 2.2 s. |
| 2 | 8b5ac06c | B | **26 of 1,035**: 9 by workers, 17 by subprocesses | All right: 2.2 million tiny tasks, 287 shuffles, 58 main jobs, 134 rounds of maps and 1,599 streams. |
| 3 | 856d423b | B | **4 of 1,066**, all by subprocesses | All right: 2.6 million tiny tasks, 321 shuffles, 59 main jobs, 155 rounds of maps and 1,612 streams. |
| 4 | ea6acfc9 | A | **1 of 11,466**, by a subprocess | All right: 163,092 calls, 139 queues, 2,114 streams, 182 rounds of maps, 5 nights and 26 replays. The slowest failure of a call took 9.0 s. The slowest of 5,794 computing tasks took 2.3 s after a node's fault, and 4.1 s after the site's. |

Every wrong file came from a freeze of over 25 s. No `SIGSTOP`, cut, kill, power loss or slow machine gave one.

The counts leave out unfinished files that nobody waited for: 42 on one machine, 16 in run 1 and 12 in run 4. Their parents had returned with no handle, and no two attempts had overlapped.
A task's promise ends with its submitter, and in runs 1 and 4 each of those submitters was on a node that then failed. Where the parent had returned the handles, their reader got `OwnerLostError`, and those files were not read.

## What was found

### A frozen node outlives its lease

The kill timer signalled only the fork server, and the workers' groups were killed when that had exited. These machines have cgroup v1, whose freezer holds back even `SIGKILL` until the thaw.
So the workers raced the fork server's exit, and had about 2 ms. That is enough, since every sleep has expired by then. They wrote into files that later attempts had finished 5 s before.

b97ecb3c gives each worker a timer of its own. **Subprocesses still race**, since a timer cannot signal a group. Their fall from 17 files to 4 may be chance.
`tests/attempts/test_frozen_nodes.py` shows both cases on one machine, with a tracer that holds up the exits.

One way to reach a group was tried only as a probe, and not under a freezer. Make a loopback TCP connection whose far end has a filter that drops everything. Set the near end to send `SIGKILL` to the group,
as the lifeline is, and send one byte. The kernel then signals the group when `TCP_USER_TIMEOUT` runs out, with no process running, and raising that timeout renews the lease. It fired at 8.43 s for 8 s, so it would need slack.

### Waits

- **A task that raises waits for the lease.** A confined attempt's exception does not count, since the first attempt's files may have caused it. A round of tiny tasks took 1.2 s, but 25 s after a long silence or a power cut, and 47 s across three faults.
  On one machine, a task of 2 s was ready 3.3 s after its node's pause if it returned, and 26.8 s if it raised.
- **A computing task was back within about 2 s of one node's silence**, besides its own time, but once took 3.8 s after a site's.
- **A new actor can wait 25 s for its first start.** In run 1, two that were created about a second after a node's fault did so, probably because they were sent there. The manual allows that.
- **An actor whose node's processes were all killed restarted only after the lease**, although a new node ran on that machine 3 s later.

Not tried: faults of the drivers' machine, one-way cuts, standby heads, a real network file system, threaded actors, and a freezer of cgroup v2. The records do not show how many backups started.
