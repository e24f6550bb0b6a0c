# plugs-15: a serializer is skipped, or is used twice

## How it showed

A tester of clients and connectors found it. A serializer was skipped for a bare array and for an `Executor`'s global frame. An item of a batch went through it twice. reports-14 is the first of these.

## Cause

Two shortcuts did not ask for a serializer. A batch copies each item that it cannot see into, through the reducers that would send it.

## Fix

Both shortcuts ask.

**The second trip is still open.** The copy keeps the items of a part apart, and plain pickle may lose what the serializer keeps. It changes no value if the deserializer undoes the serializer.

## Tests

`test_plugs_15_`, of which `frame-item` is open.

## Cost

Storing a bare array makes one more look-up in a dict.
