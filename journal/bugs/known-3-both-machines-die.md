# known-3: a kept result is lost when both its machines die (open)

Found by a run on real machines, and by the simulator. [The design of the copies](../copies-on-two-machines.md), [keeping-7](keeping-7-silent-drivers-lost-copy.md) and
[keeping-8](keeping-8-reader-of-a-returned-value.md) have removed the other ways to lose it. What is left has no fix.

**Every machine with a copy dies at once.** The task does not repeat, so its bytes exist only in its copies, and the owner has no room for one. However many are made, that many machines can die together.
In `a_kept_result_that_its_owner_has_no_room_for_outlives_two_nodes` the value is larger than the driver's store and than its disk, and every other node is killed. A third copy would make the loss rarer, and was not built.

**A node needs the room, and no node has any.** The bytes then exceed the cluster's room, so either they go or a running task fails. A dropped input or a silent driver's result goes, since it may never be read.

The simulator's `BothCopiesLost` allows two losses within 15 s, not counting time with no head. A verdict no longer counts as a loss unless its node stays away for over 30 s, since a node keeps such copies through its verdict.
