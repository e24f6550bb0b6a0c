# P6: two kinds of memory were not counted

## How it showed

- A job kept every third of its 1 KiB results, and then made large ones. A store of 128 MiB took 1.59 times that, for as long as they were held.
- A task filled 400 MB of memory that it had mapped as shared. A bystander with 30 MB was killed for it.

## Cause

- The gaps between small values counted as free, though a large value cannot use them and their pages cannot go back to the system.
- A worker was measured by its private pages only, so as to leave out the store.

## Fix

- The allocator keeps a sum of the free bytes in pages that are partly used. Beyond a sixteenth of the store, they count against any value that
  fits in no gap (`bytes_with`, in `store/room.rs`). The small values are then spilled, which frees whole pages. Gaps do not count while the
  disk is full, so they never cause `ObjectStoreFullError`.
- A worker is also charged its share of anonymous shared mappings, `/dev/shm`, System V segments and memory files other than tenure's own
  (`shared_bytes`, in `crates/node/src/memory.rs`). Files in memory that nobody has mapped, and mappings of a `tmpfs` elsewhere, are still not counted.

An independent review read the first half, and found no fault in it. Another ran the second against `multiprocessing.shared_memory`, a
memory file, and a mapping that a forked child fills. The right task was killed each time.

## Tests

`stays_near_its_size` in `tests/bugs/test_store.py`, `fills_shared_memory` in `tests/bugs/test_documented.py`, and a unit test beside each
change. None was replaced.

## Cost

Reasoned, not measured. A store with many gaps spills sooner. When memory is low, measuring a worker that has such a mapping visits all its
pages, on another thread.
