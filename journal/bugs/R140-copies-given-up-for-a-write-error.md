# R140: a `put` during a short write error makes an owner give up its second copies

A loss. Found by a tester, in the review of 2abdb65e.

## How it showed

A driver held seven doubted results, each with its two copies, and the cluster had one node. The driver's disk failed writes for 1 s while
it made some `put`s. The node was killed 10 s later, and four results raised `NondeterministicTaskError`. So did four of seven plain results
whose doubted inputs had just been dropped. Without the error nothing is lost. E12 says that a failing disk is waited for.

## Cause

Files and lines are those of 2abdb65e.

`Room::admit` asks owners for the room of second copies (`store/room.rs:160`, and `:200`) at the first refusal, before it looks at `is_disk_at_fault`.
With no other node to take them they are freed, though the `put` would have waited for 5 minutes. [R139](R139-refusal-that-is-remembered.md) then keeps
them away for a minute. The copy of a dropped value that has yet to reach the disk is a spare, and is simply evicted (`store/room.rs:243`).

## Fix

A refusal that is not for the store's own copies counts as a fault that *may pass* (`may_fault_pass` in `store/shelf.rs`), until it has lasted 270 s with no
successful spill. That leaves time to make room within the 5 minutes for which a `put` waits. Meanwhile no spare copy is evicted, from memory or from disk.
An owner still moves its own node's second copies to other nodes, but frees none that has no heir. Other owners are not asked for room.

## Tests

`test_a_put_waits_for_a_write_error_to_pass_and_takes_no_results_second_copy`, in `tests/bugs/test_passing_faults.py`.
`does_not_evict_the_dropped_inputs`, in `tests/bugs/test_passing_disk_errors.py`. In the simulator, `takes_no_second_copy` and `give_way_in_the_end`.

## Cost

A `put`, or a task's output, may wait for up to 270 s for a failing disk where it used to take the room of spare or second copies. A task that can run on another node moves on as before.

## What is left

The store does not tell a failing disk from one that other files fill. So any refusal still drops the results of a driver that has been declared dead, and archived
copies. An owner still frees the mirrors on its own machine, while its own copies are sound, and asks for them again afterwards.

## Review

With two nodes, a `put` and a `get` did not wait beside dropped doubted values, though the driver's disk was full of other files. Nothing was found.
