# S22: a last try waited 5 minutes for a node whose machine had restarted

## How it showed

In simulator seeds 15843, 24767 and 27743, a task had crashed on every live node, and its last try then waited for minutes beside them.

## Cause

A last try is kept for a node that has not failed the task, even a silent one. One machine had lost power several times, so most members were dead and the head gave no
verdicts. Its dead processes were waited for, though its latest one had already failed the task. After a verdict, such a successor ends the wait.

## Fix

After a minute, a silent node no longer counts if one that answers has the same hostname and resources, and started no earlier (`owner/retries.rs`).
That is not certain, since it may be a second node of that machine, so the wait does not end at once.

## Tests

`a_bug_does_not_wait_long_for_silent_nodes_whose_machine_has_restarted`, in the simulator's `cases`, fails without the fix.

## Cost

If a machine has two like nodes, one fails the task, and the other is paused for over a minute with no verdict, the last try goes back to the first. With a verdict, that was so already.

## Review

It was only read. It shortens the wait for an untried node and nothing else, and no fault was found beyond the cost above.
