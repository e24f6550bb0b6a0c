# Disk faults: check the copy that the reader sees

**The problem.** A spilled value was checked by its node, trusted for a second, and then [mapped](spilling.md) by its
readers. A test that damaged spill files just after tasks had read them got 6,000,128 for 6,000,000. In the other
direction, a check that failed for any reason dropped the copy, so one `EIO` lost a `put` whose bytes were whole.

## Reading

| Option | Verdict |
|---|---|
| Check before every mapping | Not built. A mapping shows what the disk returns at each access, so a view that is in use can still change, or raise `SIGBUS`. |
| Always restore into shared memory | Not built. A read would need room, and a task whose inputs exceed the store could never run. |
| **The reader copies into its own memory, and checks that copy** | Chosen. No process maps the spill file, so no code can see its bytes in place. |

A reader that finds a mismatch or an error tells its node, and asks again. A task is handed back without using a retry.
Downloads and packed recipes were already checked in the memory that they were read into. Log records had no
checksum, and now do.

Private copies alone would make every task pay for a popular input. So from its second read a value is restored into
shared memory, if there is room, and is dropped from there soon after its last use. Of 50 tasks that read one spilled
input, one got a private copy.

**What it costs.** A spilled value takes memory while it is read, where the kernel could once drop its pages again. We
see no way round that: bytes that can be read from the disk a second time can be different the second time.

**A wrong guess.** At ee01756 each private copy was a read-only mapping of its own. A driver that read 150,000 spilled
values of 2,000 bytes and dropped every second one reached the kernel's limit on mappings. Values under 2 MiB now go on the heap.

| | A mapping each | The heap |
|---|---|---|
| Memory that the `get` added | 642 MiB | 370 MiB |
| Mappings after dropping half | 65,531 | 293 |

## Giving a copy up

After any failed read the copy is withheld, and its node checks it. After a mismatch the node drops those pages from the
page cache, which would otherwise repeat a bad read.

| The checks give | A task can make it again | It has no recipe |
|---|---|---|
| Wrong bytes twice | Dropped and rebuilt | Lost |
| Errors | Dropped after two, and rebuilt | Tried each second, and lost after 5 minutes |

## In the simulator

A fifth of the seeds have one wrong read, and up to eight faults that damage values at rest or fail a disk for a time.
Four planted bugs undo the rules above, and [each is found](simulator.md).
