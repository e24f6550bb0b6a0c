# ring-1: room that workers keep for a chain's next steps makes a value fail beside an almost empty store

## How it showed

A tester of workers found it. Twelve chains with values of 100 KB had each reached a long step, on a node with a store of 64 MiB and a disk of 8 MiB. They held about 1 MiB of results.
A task that returned 56 MiB then failed with `ObjectStoreFullError`, after about 25 s. The manual allows that error only if memory and disk are both full of held results.
With room on the disk there was no error, but values were spilled for nothing. Beside 16 such chains the store counted 26 MiB for 1.5 MiB of results, and 50 MiB of puts spilled 15 MiB.

It was new with 981a04e9, and was never released.

## Cause

`Room::admit_spares` gave each worker up to 2 MiB, until half of the store was taken. The extents are pinned, so the node can neither spill them nor take them back.
A worker gives them back only between tasks, so it keeps them for as long as a step lasts.

## Fix

Spare room counts against no other value until it is filled (`Extents::needed_bytes`). So that this overdraws the store only a little, all workers together have at most 1/128 of it.
The bound alone would still have refused a value that comes within that share of filling the store.

## Test

`test_a_value_fits_beside_chains_in_a_long_step` in `tests/store/test_spare_room.py`, and `spare_room_is_a_small_share_and_keeps_no_value_out_until_it_is_filled` in `crates/core/src/store/mod.rs`.

## Cost

A store can hold 1/128 more than its size. A store with less than 256 MiB for each worker gives less spare room than before, so its workers ask for room more often.
