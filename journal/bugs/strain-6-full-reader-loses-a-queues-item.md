# strain-6: a queue loses an item for which its reader has no room

## How it showed

A tester of limits found it. The store and disk of a `Queue`'s reader are full. `get` raises `ObjectStoreFullError`, and its item is gone, although the queue's own node has room.

## Cause

`_Items.take` has popped the item, and its answer is stored on the queue's node. The caller cannot fetch it, so `securing::on_secured` fails the call and frees the answer. `give_back` needs the failed call's value, so it restores nothing.

## Fix

The actor keeps an item until its reader confirms it, and puts it back if the read fails. That came with c552332a, and costs each read one more call.

## Test

`for_which_its_reader_had_no_room` in `tests/store/test_queue_of_a_full_reader.py`.
