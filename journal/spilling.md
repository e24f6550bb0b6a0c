# Spilling: one address space, and no restore

*The spill file is no longer mapped, and the first two costs below are gone: see [disk-faults](disk-faults.md).*

**The problem.** A spilled value normally has to be restored into shared memory before it is read, and
restoring needs room. That is the root of a known family of hangs: the fetch that would free memory waits
for memory. The starting design answers it with a disk-backed mapping for tasks that others are blocked on,
which is a second mechanism beside spill files.

**The choice.** Make that the only mechanism. The spill file is mapped by every process, just above shared
memory, and an extent's offset says which tier it is in. Spilling is a copy from one extent to another. A
spilled copy is read where it lies, through the page cache. When everything in memory is in use, a new value
is simply given an extent on disk. So no request for room ever waits for a task, a task whose inputs exceed
the store runs, and small results share one file with no extra code. We did not build restoring to compare.

**What it costs.**

- A copy on disk is checked against its checksum before it is mapped, unless that was done in the last
  second. A popular value that has been spilled is hashed again each second that it is used, and is never
  promoted back to shared memory.
- A file that is truncated *while* a view of it is in use is a `SIGBUS` in that process. Truncation before
  the read is detected, and the result is rebuilt.
- Each store takes 6 TiB of address space, so one process can have about 20 alive at once.

**A wrong guess.** The first version kept a copy's "checked" mark when it moved to disk, so a copy could be
trusted without ever having been read back. The simulator found it.

The figures are in [memory-bounds.md](memory-bounds.md).
