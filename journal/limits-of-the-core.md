# The core's limits, with their proofs

Five rows of the known issues claim that no runtime could do better. Each proof shows two histories that look alike to the runtime and need different answers.
The last section lists what those rows also covered, and is no limit.

## A result that does not repeat

This was known-7. A task returns plain data, its node dies, and the rebuild differs. Reads raise `NondeterministicTaskError`.

Take two tasks that return the same bytes. The first always does. The second does so for its first n runs, and then returns others, because it looks at an address or a file.
No look at the value, and no number of trial runs, tells them apart. So whatever a runtime does for the second while its node lives, it also does for the first.
Only a copy on another machine can save the second's value. A runtime that saves it therefore copies every result, and no longer rebuilds from lineage, which is what the brief asks for.

Promise 1 covers only deterministic tasks. `keep=True` asks for the copy. The test is `a_ready_result_of_plain_data_outlives_its_node_though_it_does_not_repeat`.

## A verdict that nobody heard

This was known-8. A head saves its verdict on a node that has been silent for 6 s, and stops before it tells anybody. The next head carries the verdict out, though the node is back.

A head must save a verdict before it says it, or a later head could revive a member that others have buried. Whatever it saves last, it can stop between that and its first message.
In one history it stops there. In the other it first tells one member, which passes a final `OwnerLostError` on to a user and dies. The saved records and every survivor are the same after both.
The verdict must stand in the second, so it stands in the first. More rounds of messages only move that instant.

[K14](bugs/K14-verdict-that-nobody-heard.md) has the attempt that was undone. The test is `saved_but_never_announced` in `crates/sim/tests/heads`.

## Every copy dies at once

This is what stays of known-3. A result cannot be rebuilt, and is too large for its owner's store and disk. It has copies on two other machines, and both die together.

The bytes exist only in the copies. With n of them, those n machines can die while the owner lives, since none of them is the owner's.
The only other course is never to call such a result ready. That fails the same program in every history, also in those where nothing dies.
So the proof holds for any number of copies. A third would make the loss rarer, at half as much room again.

Until now such a result became ready with one copy if no node had room for a second. That was no limit. It now waits for room, and fails with `ObjectStoreFullError` after 270 s.
In a cluster of one node it is still ready with one copy, which is the proof's case of n = 1. At first it waited there too, and three tests of ordinary programs on one node then hung.
Its owner's store is asked last, even beyond its share. Without that, 11 of 400 seeds with `--small-drivers` failed. The test is `a_kept_result_that_its_owner_has_no_room_for_outlives_two_nodes`.

## One disk has the only bytes

This is what stays of known-4. A `put` does not fit in memory, no other node has room, and the owner's disk damages it. Reads raise `ObjectLostError`.

When `put` returns, the history in which the disk will fail looks like the one in which it will not. The runtime must accept the value in both or in neither.
To refuse it would fail every program that spills on one machine. Once it is accepted, its only bytes are on that disk, and nothing can restore what the disk destroys.
A second file on the same disk would survive some damage, and would halve the room. So the proof covers a disk that loses everything, and for lesser damage one file is a choice.

The test is `a_put_that_has_returned_outlives_damage_to_its_owners_disk`.

## A stuck source

This is what stays of known-18. A download has been stuck for 20 s, so its source counts as failed. Finished tasks there may run again, and repeat their side effects.

In one history the source's link recovers just after the limit. In the other it never does, though the node still answers pings. They are the same until the limit, whatever that is.
Promise 1 needs a rebuild in the second, so there is one in the first. Promise 5 allows the repeat. The test is the simulator's `download_is_stuck_is_rebuilt`.

The other part of known-18 is gone with [the hedges](no-hedges.md).

## What is not a limit

**seeds-1.** No node has room, and one needs some. A kept result's second copy then gives way. So does the last copy of a dropped input or of a silent driver's result.
The old row called this impossible to fix, since either the bytes go or a running task fails. But the task could wait and then fail, as it does for any other full store.
That means deleting the giving up in `seconds::on_adopted` and `crowd_out_first`. It was not tried, and it would let an idle driver's copies stop other jobs.

**seeds-2.** A `put` is only on its owner's disk while its mirror is on its way, if it could not stay in memory. A dropped value that is only inside another dropped value has no mirror at all.
Such a `put` could wait for its mirror, and the inner value could get one. Neither was tried.

The simulator's `second_copy_stays_though_a_put_needs_its_room` and `put_that_goes_straight_to_disk` are expected to panic.
