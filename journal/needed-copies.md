# No copy that a value needs gives way

Three losses were left in the core after [its limits](limits-of-the-core.md) had been read. In each, the runtime had confirmed a value, and then let it depend on less than it could have.

## Room (seeds-1)

When no node had room, three places gave a copy up: a kept result's second copy, the last copy of a dropped input, and the last copy of a silent driver's result. The reason was that a precaution should not fail a task.
But the task's failure is loud and can be retried, and the loss is neither.

All three are deleted. `seconds::may_leave` is the one rule that is left: a copy that no node will take goes only if the owner has the first copy, or if its node is draining and so takes it away in any case.
Whoever needs the room waits as for any full store, and then gets `ObjectStoreFullError`. The oracle no longer excuses a silent driver's copy that was dropped for a full disk.

The cost is that an idle or dead driver's copies can fail another job's task, once every disk is full. A dead driver's go after 10 minutes.

## The time before a mirror (seeds-2)

A spilled value stayed in memory until it had a mirror, with five exceptions: after 15 s, beyond 4,096 values, beyond a quarter of the store unless an applicant was waiting, while the disk was full, and for a task with a time limit.
Those are deleted. The one limit that stays is promise 3's, for a value that nothing holds. Every value that its owner keeps now has a mirror, whatever retains it.

A `put` that views force straight to the disk cannot linger. There were two ways to mend that.

| Option | Verdict |
|---|---|
| Overdraw shared memory, and spill it at once | Not built. The store's size is a limit that operators rely on. |
| The `put` waits for its mirror, and raises if the disk has damaged it by then | Chosen. It costs a round trip and a read from the device, and only such a `put` pays that. |

Without the 15 s, a restore that waited for lingering values could have held up the store's whole line for ever. It had already held it up for seconds, in seed 2236 with `--generators`.
Not waiting at all was tried first, and a popular value was then read from the disk four times instead of twice. It now waits for 200 ms.

## A few damaged blocks (known-4)

With no other node, a `put` has only its owner's disk. The proof that this is a limit stood only for a disk that loses everything.

| Option | Verdict |
|---|---|
| Refuse to spill a `put` that has no mirror | It fails every program that spills on one machine. |
| A second copy on the same disk | It doubles the writes and halves the room. |
| **Reed-Solomon parity in a second file** | Chosen. It takes 3% more room for a large value. |

The second file has the spill file's addresses, so it needs no allocator and no index, and the core does not know of it. Every damaged read already ends in `DiskOp::Verify`, which now tries to mend the copy.
A stale record could "mend" a sound value into an earlier one, so nothing is written back until the whole value has its checksum.

A copy that was downloaded or written straight to the disk gets its parity when it is flushed. If the disk has no room for that, it goes without.
