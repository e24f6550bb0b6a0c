# K5: an attempt that a cut held up empties the file of a task that has succeeded

**Open.** It is a neighbour of [W9](W9-repeat-cut-short.md).

## How it showed

`audit_jobs.py --theme churn --seed 2701207` and `--theme cut --seed 2701210`: tasks ran again 4 to 6 s after they had returned, on a node whose cut had
just healed. Cut down, with tasks that write 50 rows:

- After a cut of about 3 s, the files were emptied and written again, over a second after `get` had returned.
- After a cut of 6.5 s, they were left with 10 to 17 rows for good, and there was no error. That came in 2 of 9 tries with cuts of 6.2 to 6.6 s.

## Cause

An attempt that is sent into a cut stays in the sender's kernel. Its task is run elsewhere after 1.2 s, and returns. When the cut heals, the kernel
delivers the attempt, and the node starts it at once. Inferred: word that it was abandoned comes in a later packet, and in the second case the node
then hears of its own verdict and kills the worker half-way. A pause did not show it.

## What a user sees, and how to avoid it

A file that a finished task wrote is short for a while, or for good. Have the task write under another name, and rename the file when it is whole.

## Tests

`that_a_cut_held_up` in `tests/bugs/test_checked.py`, which is expected to fail.
