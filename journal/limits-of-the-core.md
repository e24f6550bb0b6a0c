# The core's limits, with their proofs

These rows claim that no runtime could do better. Each proof shows two histories that look alike to the runtime and need different answers.
What the rows also covered, and was no limit, is mended in [the copies that a value needs](needed-copies.md).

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

## No room for a second copy

This was seeds-7. A job holds more results that may not repeat than its cluster has room to copy, counting every node's disk. The last ones wait for 270 s, and then fail with `ObjectStoreFullError`. b2aa64cc finished such a job.
A `put` or a task that needs the room of second copies fails too, if no other node can take them. The same proof covers that, since giving one up leaves its result with one copy.

Such a result has one copy, and no room exists for another. The runtime either calls it ready or does not.
If it does, take the history in which that copy's node dies next. The rebuild may differ, and the runtime cannot know that beforehand, as in the first proof. A ready result is then lost with one machine, which promise 1 forbids.
The history in which no node dies is the same up to that moment. So a runtime that finishes the job in that one loses data in the other. Waiting helps only if room comes, and it waits for that.
Parity across nodes would need less room than a whole copy, but more than none, so it only moves the size at which a job fails.

The rules put lost data before a refusal, so it refuses, and the error names `keep=False`. A cluster of one node takes the other course, as above, since ordinary programs met the refusal there.
The tests are the simulator's `a_result_waits_until_some_node_has_room_for_its_second_copy` and `it_fails_if_no_node_has_room_for_minutes`.

## One disk has the only bytes

This is what stays of known-4 and seeds-2. A value with no recipe does not fit in memory and has no mirror, and its owner's disk damages more of it than its parity can mend. Reads raise `ObjectLostError`.

**Why it may have no mirror.** There are two cases.

- No other node is in reach and has room. When `put` returns, the history in which the disk will fail looks like the one in which it will not. To refuse the value, or to wait for a node, would fail every program that spills on one machine.
- Nothing holds it, and its mirror is still on its way. Promise 3 takes it out of memory within 30 s of its last live reference. Its owner may learn of that only after 23 s, and cannot tell such a release from a prompt one when it comes through another owner. A link can be too slow for any time that is left. To keep the bytes in the node's private heap instead would be to keep the memory too.
  It takes a second fault to lose a held result in this way, since that result still has its own copy.

**Why parity has a limit.** A code that adds r blocks to a value cannot survive every loss of r + 1 blocks, and none survives the loss of the disk. More parity only moves that number, as more copies do above.

The test is `a_put_that_has_returned_outlives_damage_to_its_owners_disk[whole]`.

## A stuck source

This is what stays of known-18. A download has been stuck for 20 s, so its source counts as failed. Finished tasks there may run again, and repeat their side effects.

In one history the source's link recovers just after the limit. In the other it never does, though the node still answers pings. They are the same until the limit, whatever that is.
Promise 1 needs a rebuild in the second, so there is one in the first. Promise 5 allows the repeat. The test is the simulator's `download_is_stuck_is_rebuilt`.

The other part of known-18 is gone with [the hedges](no-hedges.md).
