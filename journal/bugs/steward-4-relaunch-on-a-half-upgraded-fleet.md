# steward-4: A relaunch on a half-upgraded fleet mixes two versions of a package

A tester of the operator's tools found it at 1acf5991. Its kind is "wrong answer" (model-labelled).

**What it takes.** A run is saved while every node has version 1 of a package that only tasks import. Some nodes are then drained and upgraded to version 2, and the script is launched again.

**How it showed.** The relaunch is refused only if its one question happens to go to an upgraded node. Otherwise it loads the old names, computes new ones with version 2, and ends with status 0 and no warning, as in `[1, 1, 1, 1, 2, 2, 1, 2]`.

**How often.** 3 of 6 relaunches with one of two nodes upgraded. The test tries up to ten relaunches, and showed it in 4 of 4 runs.

**The promise.** O4: a launch gets a `ResumeError` if the version of a package differs from its run's.

**The cause**, from reading the code. `Launch._check_a_worker` in `_resume/launch.py` asks one arbitrary worker, once. When a later save reports another version, `Manifest.note_worker` adds that to the run's alternatives and compares nothing. From reading, a package that only one pool has is missed in the same way, even if that whole pool has been upgraded.

**A way round it.** Upgrade all nodes before a relaunch, or give the job its packages in `runtime_env`.

**The fix.** Every worker of a job with a run reports its versions, and compares them with those of the run's earlier launches. Before it imports a package that differs, it waits for the driver, which stops with a `ResumeError`. A relaunch no longer adds versions to a package that the run knows, unless `resume_despite` names it.

**The test.** Run `pytest tests/operations/test_fleets_that_are_being_changed.py -k "mix_two_versions_of_a_package"`.

**The cost.** Each new worker of such a job waits for two more answers from its node. A pool that no earlier launch used, and that has other versions, needs `resume_despite`.
