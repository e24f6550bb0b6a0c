# R161: a drain loses what a child task has printed

Found by a tester, in the review of 2abdb65e.

## How it showed

A task's child printed a line on a draining node while the driver was paused for 2 s. The job ended well. The line never reached the driver, `tenure logs` lacked it, and nothing said so.

It breaks D35, O10.

## Cause

Files and lines are those of 2abdb65e.

A draining node waits for a farewell only from its submitters (crates/core/src/runner/mod.rs:277). The driver is not one if only tasks have submitted there. The line is still on its way
when the node closes its links (crates/link/src/network.rs:276), and the log goes with the node. By reading, warnings take the same path.

## Fix

A draining node also waits for a farewell from each driver to which it has sent output or a warning. The link keeps the order, so that driver has them all by then.

The cost: a silent driver holds up the drain of a node on which only its tasks' children have printed, as it does that of the nodes which it has used itself.

## Tests

In `tests/bugs/test_moves_and_departures.py`:

- `test_what_a_child_prints_on_a_draining_node_reaches_a_driver_that_was_paused`

## Review

With no head, a node on which only children had printed waited out its drain for a job that had ended well, since [R162](R162-farewell-of-an-ended-job.md)'s farewell did not go there.
That was a regression. A driver now also says farewell to each node that has sent it output, and a later line does not undo that. By reading, a line that came after the driver's verdict would
have held up every later drain, so it is no longer relayed. The test is `only_children_ran` in `tests/bugs/test_waits_and_drains.py`.
