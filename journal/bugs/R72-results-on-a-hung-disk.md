# R72: results on a hung disk could not be read, though they had recipes (open)

A hang. No value was wrong. Found by a tester, in the review of e9aff426.

## How it showed

One node's disk hung, beside sound and idle nodes. A task whose input was on that disk never finished, and nor did a `get` of it.
Backup attempts had hidden part of that, until they became opt-in.

## Cause

Nothing timed the disk. A worker read its input with no limit, a download from that disk broke and began again for ever, and a
restore waited on the disk's thread. The rules for stalled tasks and slow sources each had a reason not to act.

## Fix

The node that has the disk says that it hangs, and nobody else has to infer it: see [the protocol](../../docs/design/failures.md#a-disk-that-hangs).
No copy is dropped for it, since a rebuild may turn out to differ. Besides:

- A hang does not use up the 5 minutes for which a value with no recipe outlasts errors, since hangs often end with one.
- Packed recipes were read on the node's own loop, where a hang would have stopped its heartbeats. The disk's thread reads them now.
- A process that writes a value straight to the disk gives up after as long as it would wait for a disk that refuses: 30 s in a worker, whose task
  then runs elsewhere, and 5 minutes in a driver. Its extent is given back only when the write has ended.
- Downloads to the disk have connections of their own, so one that hangs in a write holds up none to memory.

## Tests

`tests/bugs/test_hung_disk.py`, and those on hung and slow disks in `tests/bugs/test_own_disk.py`. The simulator has `Fault::HangDisk`, in `cases/disks.rs`.

## Cost

Two new messages. A read of spilled values starts one thread, and so does a write straight to the disk, which also copies its bytes once more. An owner's entry for a result is 8 bytes larger. While a disk counts as hung, even
values that are in its page cache are not read from it.

## Review

A tester hung the disks of nodes and drivers for 9 to 45 s under mixed work, drains and shutdowns, and made rebuilds raise, crash and differ. No value was wrong,
and nothing leaked. The cases are in `tests/bugs/test_troubled_disks.py`.

- **Found and mended:** an owner whose disk hung dropped one second copy to fetch another, for as long as the hang lasted, and asked no other node.
  A runner's death then lost doubted results. A disk that hangs no longer counts as accepting copies.
- **Left:** a node whose disk hangs goes on starting tasks, and refuses their small results once its store is full. With no other node, 3,000 tasks ran 23,295 times
  in a hang of 45 s. They ran once each before this fix.
- **Left:** a timeout or Ctrl-C waits up to 8 s for a `get` that is reading a hung disk, and Ctrl-C waits for a `put` that is writing to one.
  A rebuild that a hang has begun is not stopped when the disk is back.
- **Cost:** reading spilled values of 10 kB one at a time takes about 100 µs each, from between 20 and 60. A value of thousands of small arrays takes two to six times as long to write straight to the disk.

## Tasks that ran many times (known-48)

That is mended. Once a node has refused a function's output for a hung disk, it refuses that function's further tasks before they start (`runner/refusals.rs`). The outcome is the same, so their owner tries another node or waits, as before.
The guess lapses after 30 s, or as soon as there is room. Meanwhile no worker is sent tasks ahead, so each CPU runs at most one in vain in that time.
Starting no task at all was not built: it would stop the tasks that consume values and so make room, and would keep queued tasks from other nodes.

A task of that function whose result would have fitted now waits too. A pool's calls are left out. The test is `only_nodes_disk_stalls`.
The first version stopped refusing as the hang ended, though the disk is rested for a second more. That test then failed in one run of two, with 2,822 runs of 2,000 tasks.
