# T3: a slow disk was given the same value again and again

## How it showed

300 MB of arguments that only recipes needed took 67 s to leave shared memory, on a disk that could write them in 15. Promise 3 allows 30.

## Cause

The owner asks every 3 s for such a value to be moved, until it has been. Each request queued another write, and each write kept a pin on the
memory. So the value stayed until its last duplicate had been written.

## Fix

A copy notes that it is queued for the disk, and is not queued again (`spill`, in `store/shelf.rs`). That covers every caller: parking,
the archive, and a silent driver's results.

## Tests

`written_to_a_slow_disk_once` in `tests/bugs/test_store.py`. None was replaced.

## Cost

One flag for each copy.
