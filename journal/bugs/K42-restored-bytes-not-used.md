# K42: a damaged copy was given up while its bytes were in shared memory

## How it showed

It was found by reading the code for [K40](K40-put-on-a-damaged-disk.md), and has been seen only in a unit test. A spilled value that is read repeatedly is restored to shared memory. If a check
then found the disk's copy damaged, the value was lost, though the node had its right bytes.

## Cause

The cache of restored copies was used only for reads. A failed check did not look there, and the cache forgets an unused entry within 2 s (`on_checked` in `crates/core/src/store/shelf.rs`).

## Fix

At the first failed check, the restored bytes take the damaged copy's place, and are spilled again when room is needed.

## Tests

`a_damaged_copy_is_repaired_from_the_bytes_that_were_restored_from_it` in `crates/core/src/store/mod.rs`, which fails without the fix.

## Cost

None.

## Review

Somebody who did not write it read it, and found no fault. The entry's one pin passes to the copy, which stays kept. An entry is found by the copy's checksum, so it cannot hold other bytes.
The repair was not tried on real processes.
