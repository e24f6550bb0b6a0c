# H4: a large `get` froze its node

## How it showed

A task read 200,000 results of 2 KiB, of which the first 20,000 filled its node's store. The node's loop spun for up to a minute. It was
declared dead, and the handles that its workers owned were lost.

## Cause

Each download asked for room, and each request searched for a victim among copies that were all pinned by the same `get`. A search
passed over 4,096 of them before it gave up, and the next began again. All 180,000 requests were made in one step of the loop.

## Fix

A search takes each pinned copy out of its line, and the copy goes back when its last reader has finished (`store/copies.rs`,
`store/extents.rs`). So a pinned copy is looked at once, however many searches there are, and the search needs no limit. A lower limit
would have ended the freeze too, but would have hidden spare copies from the search ([L2](L2-cached-copies-on-disk.md)).

A read is also taken in bites now ([H3](H3-very-long-reads.md), which has the figures).

## Tests

`does_not_freeze_a_node` in `tests/bugs/test_store.py`, and `in_use_hide_no_spare_one` in `tests/bugs/test_full_stores.py`. None was replaced.

## Cost

About 50 bytes for each copy that is set aside, and one more lookup when a pin ends while any is. Reasoned, not measured.
