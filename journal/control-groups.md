# Limits that control groups set

Two readers assumed a container, whose own group is the top of the mounted tree. Both were found by reading the kernel's documentation, and are
tested on made-up trees of files. Neither has been run under a real limit of version 2.

**CPU quotas.** A platform's description read only `/sys/fs/cgroup/cpu.max`. Under a systemd unit's `CPUQuota=` or Slurm, the quota is on the process's own
group or an ancestor. Libraries that size a thread pool by it add in another order, so two such nodes passed for one platform, and a rebuild could be refused.
The description now lists every quota from the own group upward, in both versions of control groups. The tightest alone would not do: Rust's standard library
uses that one, but loky reads only the top.

**`memory.high`.** Above it the kernel kills nothing, and throttles the whole group, the node too. A node under `MemoryHigh=` therefore sized its store by
the machine's memory, and never saw a shortage. The lower of `memory.max` and `memory.high` now counts. The cost is that a task which swap would have carried
past `memory.high` is now killed for memory, as it already was at `memory.max`.
