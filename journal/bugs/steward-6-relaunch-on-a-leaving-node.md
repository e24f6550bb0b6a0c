# steward-6: A script is launched again on a spot node or a draining one

A tester of the operator's tools found it at 1acf5991. Its kind is "broken promise" (model-labelled).

**What it takes.** A submitted script dies or its node is drained, and some of its standbys have `--spot` or are draining.

**How it showed.** The next launch goes to a spot node, though two nodes that last are idle. A node that is already draining takes the launch too, and ends it as it leaves, so a job with `--restarts 1` failed for good after one round of drains.

**How often.** 4 of 4 relaunches went to spot nodes in a first trial, and that test failed in 4 of 4 runs. The draining case failed in 5 of 5.

**The promise.** H4: "A submitted script and its standbys prefer the other nodes" (`docs/operating.md`). A node that drains is also said to take no more tasks.

**The cause**, from reading the code. `Supervisor.recruit` fills its four places with spot and draining nodes if it has no others, and an earlier standby never stands down. `Supervisor._take_a_turn` then lets whichever standby polls first make the claim, with no regard to its own node's kind or state.

**A way round it.** Keep five nodes without `--spot`, and drain one node at a time.

**The fix.** A draining node takes no relaunch, and recruits other standbys meanwhile. A spot node leaves a relaunch to a standby that lasts for up to 10 s (`Supervisor._leaves_it_to_others`).

**The test.** Run `pytest tests/operations/test_fleets_that_are_being_changed.py -k "on_a_node_that_lasts or use_up_a_jobs_restart"`.

**The cost.** A relaunch on a spot node may start 10 s later. If every node is draining, the job waits for a new one.
