# R16: `put`s that were written to a failing device together returned, and were lost

It lost data. No value was wrong. Found by a tester, in the review of e9aff426.

## How it showed

A driver's disk was a thin volume, whose pool was full for 4 s. Several threads put values straight to it, and every `put` returned. Once the
page cache had dropped them, one or two could not be read.

## Cause

Linux reports a failed write-back once to each open file. A node, its threads and its workers all waited through the same one, so the first
took the error, and the next was told that all was well.

Two more ways to the same loss were found by reading. A copy that was downloaded to disk and then kept was never waited for. Nor was one that had
been spilled, or was being spilled, when its owner came to keep it, as when its lineage was cut.

## Fix

- Each writer waits through a file of its own, which it opened before it wrote (`crates/store/src/write_back.rs`). A process that can open none reads
  its bytes back from the device.
- A store knows which of its copies the device has taken. Before any other copy on disk is kept, it is flushed, dropped from the page cache and checked
  (`DiskOp::Flush`). That does not depend on who heard the error. A spill that was running when its copy came to be kept is done again.

## Tests

`written_together_outlast` in `tests/bugs/test_values.py` depends on a race. These, in `tests/bugs/test_own_disk.py`, failed every time without the fix:
`hears_its_devices_error` and `downloaded_to_a_failing_device`. All need a loop device. The store's own tests have the cut and the running spill.

## Cost

A write straight to the disk opens and closes one file. A copy that is kept when it is already on disk is read once from the device, and the page cache
loses the 2 MiB blocks around it. A writer may hear of another's error too, and then writes again after a second.

## Review

A tester tried failing devices under [doubted results](../doubted-results.md), which were written beside this fix. The cases are in `tests/bugs/test_troubled_disks.py`.

- **Found and mended:** the spill of a spare copy did not wait for the device. So a second copy could be lost unnoticed, and a dropped value gave up its recipe
  for such a copy, which the earlier build would have rebuilt. Those spills now wait, and any other copy on disk is flushed before its recipe goes.
- **Left:** a second copy that another node downloads straight to its disk is not flushed. That was found by reading.
- **Left:** with the mend, the simulator's seed 1266 fails `RunsOnce` under `--doubts`. A task that waits for a slow disk gets a second attempt. It has not been traced further.
