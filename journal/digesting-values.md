# Digesting values

A rebuilt result is compared with the lost one by digest. A false alarm denies a reader a good value,
which breaks promise 1, so the digest must be equal for equal values in any process.

This is the design of 0.1. [canonical-forms](canonical-forms.md) says what has changed since.

## The bytes will not do

`tests/test_digests.py` builds ten values in two processes. Hashing their pickles told three of them apart
even with one hash seed (a dataclass, an enum and a graph of objects, all of classes pickled by value, which
cloudpickle gives a random tracking id), and six with two seeds (those, and a set, a frozenset and a dict).
So fixing the hash seed is not enough.

## What we do

`crates/codec/src/canonical.rs` runs the pickle on a machine whose objects are hashes. Sets and
dicts add up their items' hashes, a memo reference stands for the hash of its object, and a class that is
pickled by value counts by its name. All ten values agree, with different seeds too.

Scalars, bytes and plain arrays have one encoding each, so their checksum is their digest. A `put` is never
rebuilt, and `verify=False` asks for no check, so those use the checksum too.

| Value | Pickle alone | Pickle, copy and digest |
|---|---|---|
| `(1, 2.0, "x")` | 4.8 us | 6.3 us |
| 100,000 small dicts | 63 ms | 68 ms |
| A million integers | 25 ms | 49 ms |

(Best of seven, on a machine that was busy with builds.)

## What it costs

- A buffer inside a pickle is hashed twice, for the checksum and for the digest, a stride at a time while it
  is in the cache. One hash over all the buffers would come free, but `[a, a]` has one buffer and
  `[a, a.copy()]` has two.
- It overlooks some differences: a dict's order, a function's globals, and a by-value class's body.
- It can still raise a false alarm on uninitialised padding in a buffer, and on a set whose members refer
  to each other and hash by address. `verify=False` is the way out.
