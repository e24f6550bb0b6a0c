# Testing the fixes to open files, drafts and the fencing of scripts

A tester read the fixes of remains-1 to remains-12, system-2 and system-3, and ran small programs on the new code and on the release. That gave aftermath-1 to aftermath-7, in `journal/bugs`. None needs a fault, and the release has none. The first program for aftermath-7 passed, until its calls did some work after releasing their lock. Those seven were fixed at once, and the fixes gave aftermath-8 and aftermath-9.

**What held**, in one run each. A successful script's daemon lived on for 11 s and could then start a group. A script ran 300 commands under `timeout` at once, and 1,500 pipelines under a shell's job control. A script started a cluster of its own.

**Costs that showed**, in one run each, and not in the release.

- A cluster's only node was paused for 14 s. Its script was killed and started again, and so appended a row twice, though no other node could have replaced it. The page of system-2 names only pauses shorter than the lease as a cost.
- With a signal every millisecond, 19 of a script's 400 calls of `setsid` failed with `EINTR`. The page of system-1 records that for tasks.

**Leads that were not tried.** A script without root, `sudo` in a script, and the freezer. The daemons of actors (remains-5) and a full disk (remains-3). `gc.freeze` should hide an open file from the search. A plain task's background thread, or an async actor, probably suffers aftermath-7 too.
