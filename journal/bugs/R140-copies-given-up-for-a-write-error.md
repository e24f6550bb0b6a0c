# R140: a `put` during a short write error makes an owner give up its second copies (open)

A loss. Found by a tester, in the review of 2abdb65e. The cause was read in the code, and no fix has been tried.

## How it showed

A driver held seven doubted results, each with its two copies, and the cluster had one node. The driver's disk failed writes for 1 s while
it made some `put`s. The node was killed 10 s later, and four results raised `NondeterministicTaskError`. So did four of seven plain results
whose doubted inputs had just been dropped. Without the error nothing is lost. E12 says that a failing disk is waited for.

## Cause

`Room::admit` asks owners for the room of second copies (`store/room.rs:160`, and `:200`) at the first refusal, before it looks at `is_disk_at_fault`.
With no other node to take them they are freed, though the `put` would have waited for 5 minutes. [R139](R139-refusal-that-is-remembered.md) then keeps
them away for a minute. The copy of a dropped value that has yet to reach the disk is a spare, and is simply evicted (`store/room.rs:243`).

## Proposed fix

While the disk is at fault, move second copies to other nodes but give none up, until the applicant's patience ends. Let a dropped value's copy
stay a second copy until it is kept.

## Tests

`test_a_put_waits_for_a_write_error_to_pass_and_takes_no_results_second_copy`, in `tests/bugs/test_passing_faults.py`.
