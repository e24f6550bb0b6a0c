# steward-8: A node with `--idle-exit` never leaves once its agent has died under a script

A tester of the operator's tools found it at 1acf5991. Its kind is "wait" (model-labelled).

**What it takes.** The agent of a node with `--idle-exit` is killed while it runs a submitted script, as by the kernel's memory killer.

**How it showed.** Another node finishes the job. The first node has no work, and was still there 20 s later with `--idle-exit=6`. From reading, it stays for good.

**How often.** 5 of 5 runs.

**The promise.** F13: a node with `--idle-exit` leaves once it has had no work for that long.

**The cause**, from reading the code. `IdleWatch::is_over` in `node/src/idleness.rs` takes anything in the scripts' folder for work. Only the agent removes a launch's folder, and the node does not clear it when the agent dies.

**A way round it.** Drain that node.

**The fix.** There is none yet.

**The test.** Run `pytest --runxfail tests/operations/test_fleets_that_are_being_changed.py -k "after_its_agent_has_died"`.
