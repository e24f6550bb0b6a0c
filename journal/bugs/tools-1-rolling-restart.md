# tools-1: A restart of the nodes one at a time strands a submitted job (fixed)

A tester of the operator's tools found it at e24b8baa. Its kind is "crash or hang" (model-labelled).

**What it takes.** Plain use: the driver's node and its standbys are drained and replaced, one at a time, within about 10 s.

**How it showed.** Every drain exits with 0 and the cluster always has a node, but the job is never launched again unless somebody runs `tenure wait`.

**The promise.** `docs/overnight.md`: standbys "are replaced if they go". `docs/operating.md`: "drain and restart machines one at a time while jobs run".

**The cause**, from reading the code. `Supervisor._keep_standbys` in `_submit/supervisor.py` recruits only while its own launch runs. `abandon` does not release the lease, so nobody recruits for 10 s, and a drain does not wait for the agent.

**A way round it.** Keep `tenure wait` running, or leave 30 s between drains.

**A proposed fix.** Have an agent hand its jobs to another node before its own has drained, and release its lease. Have a standby recruit once it misses the launch.

**The test.** Run `pytest --runxfail tests/operations/test_submissions_under_maintenance.py -k "restart_of_its_nodes_one_at_a_time"`.

**Since then.** Its test passes at 51e702ff. The tester has not read the fix.
