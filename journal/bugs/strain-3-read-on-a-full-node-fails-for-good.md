# strain-3: a task whose own `get` finds its node full fails for good beside an empty node

## How it showed

A tester of limits found it. A task's own `get` finds its node's store and disk full. The task fails for good with `ObjectStoreFullError`, although another node is empty. With the same values as arguments it moves there.

## Cause

`errors.rs` turns a read's `Cause::StoreFull` into a plain error. Only a `put` marks its error with `for_want_of_room`, so `room_wanted` does not turn this one into `Ending::NoRoom`.

## Fix

None has been built yet.

## Test

`whose_input_finds_no_room_moves` in `tests/store/test_work_beside_a_full_store.py`.
