# The operator's procedures, at e9aff426

Tests are in test_procedures.py. Causes were read in the code.

## 1. A head that is started once with another secret or version declares every live member dead, and saves that
- Kind: **lost**. Promise: U1, U3, D3, D5, O4 (a mismatch is only "refused").
- Trigger: restart the head on its --dir without TENURE_TOKEN (it silently makes a new secret), or with the next release. After 4 s restart it rightly.
- Saw: all handles that tasks made raise OwnerLostError, and all 8 finished tasks run again.
  With etcd (one run, no test): a head with another secret on the same prefix, with one node of its own, stands by quietly. When the leader stops, it leads and logs `verdict=Gone` for the live node.
- Control: two right restarts.
- Cause: crates/link/src/dial.rs:178 (`probe`) takes WrongSecret and OtherVersions for `Absence::Certain`. crates/core/src/cluster/head.rs:164 condemns with no quorum. The verdicts are saved, and the right head announces them.
- Not known: R61 is builds that share a protocol number, R62 a copied folder with the same secret.
- Fix: a mismatch is proof only if this head has itself heard that incarnation; otherwise it is silence. Also seed the roster's checksums with the secret and versions, so that another cluster's roster reads as empty.
- Test: test_a_head_that_is_started_wrongly_and_then_rightly_costs_no_value

## 2. On a node with its own user, as in deploy/, a package's private data files seem absent
- Kind: **wrong**, with no fault. Promise: D23, M13, O12.
- Trigger: the node sees the driver's folder (same machine; by reading also a shared home) and is another user. A data file has mode 0600, or a data folder 0700, as `tempfile` makes them.
  The test's node is root with no capabilities, and the files are another uid's.
- Saw: `configparser.read` gives the default (0 for 5), `glob` finds 0 files for 1. `open` raises PermissionError. The files were sent: `importlib.resources` is right.
- Control: readable modes. A project that is closed altogether, and `working_dir`, are right too.
- Cause: python/tenure/_code/importer.py:222 (`_point_at_original`) points `__file__` at the driver's files if `Source.is_shared` (an inode comparison), without asking whether they can be read.
- Fix: use the original only if every file and folder of the manifest passes `os.access`.
- Test: test_tasks_get_a_packages_data_that_only_the_drivers_user_may_read

## 3. With --preload, a job's package reads the node's checkout and not the files that were sent
- Kind: **wrong**. Promise: D27, D24, M13.
- Trigger: the node preloads the job's package from a checkout at another path, whose sent files are equal. (a) No fault: a git-ignored data file there is old. (b) The checkout's data file is updated during the job.
- Saw: (a) 3 for 5, where the control raises. (b) The same call gives 3, and then 5.
- Control: no --preload.
- Cause: python/tenure/_code/importer.py:70 (`adopt`) moves `__path__` to the parcel, but `__file__`, and any path made from it at import, stay the node's. _preload.py:74 (`match`) compares only the names of withheld files.
- Fix: restart the worker unless the sent package is code only, with nothing withheld; at least rewrite `__file__`.
- Tests: test_a_task_never_gets_the_nodes_old_copy_of_a_file_that_was_not_sent, test_a_job_keeps_its_packages_data_when_a_node_that_preloads_it_gets_a_new_checkout

## 4. A preloaded module keeps old contents of a file that it read at import
- Kind: **wrong**, with no fault. Promise: D27. (operating.md's "The rest is for you to judge" lists pids, random values and the current directory, not files.)
- Trigger: the module reads a settings or rates file outside its package. That is updated between jobs.
- Saw: the driver has 5, and tasks 3. By reading, the import is renewed once, 30 s after the last job, so a nightly job gets yesterday's file.
- Control: no --preload.
- Cause: python/tenure/_preload.py:74 and `LoadedFiles` stamp only modules' own files. crates/node/src/workers/nursery.rs sets `renew_at` only when a worker ends.
- Not known: R60 is about what the script set, seeded generators, and other jobs.
- Fix: note the files that the import opens (an audit hook), and stamp them too.
- Test: test_a_preloaded_module_has_the_file_that_it_reads_as_that_is_when_the_job_starts

## 5. --preload parts two generators that were made from one fresh SeedSequence
- Kind: **wrong**, with no fault. Promise: D27. A neighbour of R60; the fix proposed there (reseed those that differ between two imports) would leave it.
- Trigger: `SEED = SeedSequence(); BASE, BUMPED = default_rng(SEED), default_rng(SEED)`, for common random numbers.
- Saw: a delta of 1.877 for 1. Control: no --preload.
- Cause: python/tenure/_preload.py:90 (`reseed`) seeds each object by itself.
- Fix: draw one new entropy for each old one and keep the spawn keys, or leave out a module in which two objects share an entropy.
- Test: test_a_preloaded_modules_generators_of_one_seed_draw_the_same_numbers

## 6. A shutdown's SIGTERM cuts short what native code reads, and the result stands
- Kind: **wrong**. Promise: O3, U1, operating.md's "Workers ignore SIGTERM".
- Trigger: SIGTERM to all of a node's processes, while a task is in a C `fscanf` on a FIFO. It has no subprocess. By reading, sockets too.
- Saw: 1 for 3. Control: SIGTERM to the node alone.
- Cause: python/tenure/_worker.py:143 and _fork_server.py:20 install a Python handler, which has no SA_RESTART, so the call fails with EINTR.
- Not known: W151 is about subprocesses.
- Fix: `signal.siginterrupt(SIGTERM, False)`, or block the signal and take it on a thread of the runtime's (which also covers `poll` and `sleep`).
- Test: test_a_shutdown_does_not_cut_short_what_native_code_reads

## 7. A node that stops says goodbye up to 0.5 s before it kills its workers, and a finished file is left short
- Kind: **wrong** (file). Promise: F2, E6.
- Trigger: a drain runs out of time (by reading also Ctrl-C, and deploy/tenure.sbatch's timeout of 0) while any peer is paused, here another job's driver. The slow attempt opens its file in native code within that half second. Python's `open` is fenced, and was right 5 of 5.
- Saw: `get` returns, and the file ends as 'first\n' for 'first\nsecond\n'. Control: nobody paused.
- Cause: crates/node/src/shell.rs:173-174: `leave`, then `network.close().await` (500 ms with a silent peer), and only then are workers dropped.
- Not known: W70 is an attempt that is out of reach. Here its own node could have killed it first.
- Fix: kill the workers before the goodbye is sent.
- Test: test_a_node_that_stops_leaves_the_file_of_a_task_whole

## 8. A node that inherits an ignored SIGCHLD makes every failed subprocess look successful
- Kind: **wrong**. It takes a launcher that ignores SIGCHLD, so it is rare. Promise: M1.
- Saw: `subprocess.run("exit 3").returncode` is 0 in a task. Also under `tenure up` (one run). Control: the default disposition.
- Cause: nothing resets it (python/tenure/__main__.py, _fork_server.py:19), so the kernel discards statuses and `subprocess` takes ECHILD for 0.
- Fix: set SIGCHLD to its default in the command and in the fork server.
- Test: test_a_task_sees_its_subprocess_fail_though_the_nodes_launcher_ignores_sigchld

## 9. A rebuild and a drain wait for each other
- Kind: hang. Promise: D14 ("If none is left and the value differs, the error says what differs"), C23, F4.
- Trigger: in a rolling upgrade, `tenure drain` of the last node of a platform, one of whose workers owns a handle that the job holds. A value that depends on that platform is lost with another node.
- Saw: no value, error or warning in 45 s (25 s in the test), and by reading never. `explain` says that it waits for "CPU=1 to be free, on the 2 nodes that could run it", both idle. Control: no drain.
- Cause: crates/core/src/policy/scheduler/mod.rs:582 (`awaits_platform`) uses `Platforms::expected`, which counts draining nodes with no limit.
- Fix: start PLATFORM_GRACE when a node begins to drain, or let a draining node take such rebuilds.
- Test: test_a_read_ends_though_the_last_node_of_its_platform_is_draining

## 10. A plain drain runs a finished task again, in two ways
- Kind: late (a repeat; values are right). Promise: D8 "Nothing is rebuilt or runs twice on that account", B10.
  The load run showed 2 repeats in about 28,000 tasks, in runs where no node was killed or paused (one of the two runs also had faults of heads); both were nested tasks with borrowed inputs. Which cause they had was not established.
- (a) No fault. The owner is still fetching outputs that it must keep (handles inside, or borrowed inputs) when an heir adopts them. A small store at the owner makes it certain.
  Cause: owner/copies.rs:91 frees the leaver's copy, the owner's download knows no other source, and owner/securing.rs:124 restarts the task, though the heir has the value.
  Fix: on NoSource, try again while the result lists a copy.
  Test: test_a_drain_does_not_repeat_a_task_whose_owner_is_still_fetching_its_results
- (b) The outcome is withheld until a lender answers (paused for under a second in the test), but its copy is offered at once.
  Cause: store/handover.rs:74 offers withheld outputs, and node/messages.rs `on_offer` answers `Free` for a copy that it does not list. The audit has an `is_withholding` guard; the handover has none.
  Fix: leave `withheld_outputs()` out of the offers.
  Test: test_a_drain_keeps_a_result_whose_outcome_waits_for_a_slow_lender
- Controls: no drain.

## 11. One job's paused driver keeps a drain from handing over other jobs' results
- Kind: late. Promise: D8.
- Trigger: a paused driver (Ctrl-Z) has 512 or more results on the draining node.
- Saw: with --drain-timeout=5, all 8 results of a running job are computed again. With the default timeout the drain took 19 s for 0.35 s, until the driver's verdict, and nothing ran again. By reading, the default fails too if there is no head or the handover needs over 11 s.
- Control: nobody paused. The order of owners is a hash order, so the test has 4 paused and 8 running owners, and could pass by chance about once in 500 runs.
- Cause: crates/core/src/store/handover.rs:74 takes the first unoffered copies, owner by owner. Stuck offers are withdrawn, and the same ones are offered again.
- Not known: R64 is a full heir, and its fix (a refusal) would leave this.
- Fix: take owners in turn, and pass over suspects.
- Test: test_a_drain_hands_over_a_jobs_results_though_other_jobs_are_paused

## 12. In a container, a shutdown that signals every process stops the node at once
- Kind: late (no drain; running tasks run again). Promise: O3, D8.
- Trigger: `tenure node` is PID 1, and SIGTERM goes to every process. The test leaves 50 ms before the last signal; it also failed with no gap (one run).
- Control: SIGTERM to PID 1 alone.
- Cause: python/tenure/__main__.py:26 forwards PID 1's signal, and crates/cli/src/serve.rs:80 takes it for the operator's second.
- Fix: ignore a further SIGTERM within a second or two of the first.
- Test: test_a_node_in_a_container_drains_when_a_shutdown_signals_every_process

## Seen once, with no test
- With `--host 0.0.0.0`, as in deploy/, etcd's `/tenure/leader` holds `0.0.0.0:PORT`, and not the leader's address as operating.md says.
- `tenure up` passes inherited descriptors to its daemons: after `flock LOCK tenure up`, the lock stays held.
- A module calls a `functools.cache` function as it is imported; the script changes its global and calls `cache_clear()`. An Executor's call still had the old value.
