# W70: an attempt that was running when its node was cut off may leave its file short (open)

**Open.** It is what remains of [W9](W9-repeat-cut-short.md) after K5.

## How it showed

A task computes, and then writes its file. Its node is cut off, and the task succeeds elsewhere. The first attempt then opens the file. If the cut has
outlasted the verdict and heals during the writing, the node kills that attempt, and the file stays short with no error. Reasoned: the same goes for the
tasks that such an attempt submits to its own node.

## Cause

Nobody can reach the attempt, and a node that hears its own verdict ends all its workers, since their handles and their owners' tables no longer count.

## What was tried

K5's lease keeps attempts from starting, but does not stop one that runs. Two more steps were weighed, and not built:

- Killing a running attempt when its lease ends. Every pause of a driver for 1.2 s would then cost all its running work, and every value that its workers own.
- Letting the attempt finish after the verdict. A reader could still find the file short meanwhile, and the worker would outlive the holds that it relies on.

## What a user sees, and how to avoid it

After a cut, a file that a finished task wrote is short for a while, or for good. Have the task write under another name, and rename the file when it is whole.

## Tests

`was_running_when_its_node_was_cut_off` in `tests/bugs/test_checked.py`, which is expected to fail.
