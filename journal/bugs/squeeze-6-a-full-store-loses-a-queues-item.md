# squeeze-6: a queue lost an item that it had no room to return

## How it showed

A tester of scarce resources found it. `get` raised `ObjectStoreFullError`, and the item was gone.

## Cause

The actor forgot the item before its answer was stored, and only that answer could bring it back.

## Fix

The actor keeps what it has handed out under the call's ticket, until the reader confirms it or withdraws the call.

## Tests

`that_it_had_no_room_to_return`.

## Cost

Each read makes a second call, which nobody waits for. A `put` and a `get` in turn took 664, 1,100 and 768 µs, against 654, 556 and 573 µs, on a busy machine. An item whose reader dies between its answer and its confirmation stays in the actor's memory, and is not handed out again.
