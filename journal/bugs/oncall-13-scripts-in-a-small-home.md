# oncall-13: A submitted script has only the room of its node's home (open)

A tester of the operator's tools found it at e592424b. It is a regression. Its kind is "other promise" (model-labelled).

**How it showed.** The node's `--dir` is large, but below a shared folder. A script that writes more than the home's quota fails with `ENOSPC`.

**The cause.** Scripts run in the private place for code, since their subprocesses import by path.

**Why there is no fix.** A script writes in the folder that it imports from, so that folder has to be both large and below no shared one. This node has no
such folder. Going back to `--dir` would let another user plant code, which was the worse bug. The changelog has the upgrade step.

**The test.** Run `pytest tests -k has_the_room_of_its_nodes_folder`.
