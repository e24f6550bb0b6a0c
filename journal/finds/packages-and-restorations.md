# A test of the fixes to packages, links and saved runs

A tester read the fixes at 28793943, and tried them on real processes. That gave pinned-1 to pinned-15, each of which was also tried on 0.2.0.

**Saved runs.** About 85 small programs ran once unbroken, and once in two launches. Restoring held for NumPy's spawned and jumped generators, SciPy's
Sobol sequences, iterators, closures, the attributes of functions, classes and enums, reordered containers, masked and sparse arrays, and the decimal
context. The differences are pinned-1 to pinned-5. Reading the code led to pinned-6, pinned-7 and pinned-12.

**Packages.** About 35 kinds of requirement ran against a private index, over HTTP and HTTPS. URLs with right and wrong hashes, source packages, git
sources, local versions, empty lists and six kinds of `uv.lock` held, and the job's own modules came before its packages. The failures are pinned-8 to
pinned-11.

**Links.** Of 15 folders with inner links, 12 behaved well. The first run of these failed throughout, because the check took tenure's own last line
for the script's.

**The dashboard, etcd and the token.** Two heads, with etcd given by name and one name that did not resolve, ran in one network namespace, and a node
in another. A token with a byte-order mark agreed with a plain one. A head refused a caller from afar, `dashboard_url()` and `tenure dashboard` served
there, and the command's pages outlasted a takeover. The first run failed on a mistake in its own network.

**Leads with no trial.** The new places for jobs' code were only read. A user with a home on NFS and no runtime folder, as under cron or Slurm, is now
refused even a local `init`, as documented, and a logout may remove code from `/run/user`. Also untried are a slow name server, an etcd member that
changes its address, the pruning of a silent driver's run, saving after a long outage, half-saved batches that change variables, and a `uv.lock` on
nodes of another architecture. Each session that calls `dashboard_url()` from afar seems to leave a thread and a port.
