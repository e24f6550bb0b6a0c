# steward-7: A job has no standby if four nodes cannot read its run, though another can

A tester of the operator's tools found it at 1acf5991. Its kind is "broken promise" (model-labelled).

**What it takes.** The four nodes that a submitted job prefers as standbys lack its shared folder, and a later one has it.

**How it showed.** No node stands by, and `tenure submit` wrongly says that no other node can read the run. When the script's node is killed, the sound node has not launched it 35 s later.

**How often.** 4 of 4 runs. The wrong message came in 3 of 3 further submissions.

**The promise.** O13: a script is launched again within about 26 s of its node's loss.

**The cause**, from reading the code. `Supervisor.recruit` in `_submit/supervisor.py` asks the first four nodes of a fixed order every 5 s, and never goes on to the fifth when they refuse. `Commands._store` likewise tries only three nodes, and one submission of four was refused for that.

**A way round it.** Mount the folder on every node, or keep `tenure wait` running.

**The fix.** If some of the first four nodes refuse, `Supervisor.recruit` asks the others whether they can read the run, and fills the places with those that can. `tenure submit` itself still tries only three nodes, and says why they have refused.

**The test.** Run `pytest tests/operations/test_fleets_that_are_being_changed.py -k "can_read_the_run_stands_by"`.

**The cost.** While a preferred node refuses, each other node is asked once every 5 s.
