# Messages that break the protocol

## The problem

A `Hello` with incarnation `u32::MAX` overflowed in the head, which had already saved it and told every node. So every
process panicked, and the head did so again after each restart. The decoders had been fuzzed, but the message was well
formed. Nothing had tested what the core does with a message that decodes and is wrong.

## Finding the rest

`crates/sim/tests/hostile` records what each core is given in a simulator run, copies the core at random points, and
gives the copy the rest of the traffic with parts mutated or invented. The values come from each type's `Deserialize`
implementation (`crates/schema`), so a new message needs no generator. Ids are mostly ones that the core has seen, since
a random id names nothing and is ignored.

The first run, of 60 seeds and 35,360 hostile inputs, panicked in 26 places. That version also forged the requests of a
node's own processes, which account for many of those. We took that out. Those requests come from our own client
in a process that could kill its node anyway, and checking a `Release` would need a second count for every result.
Instead a process repeats its recorded requests only while it has been told just what it was told in the recording.

With the checks in place, 1,500 seeds and 4,072,985 hostile inputs gave no panic, under an 8 GB limit on address space. The next
6,000 seeds, with 16,410,483 inputs, found two more (seeds 3394 and 5604), both in scaling the wait in a `Crawling`
message. That now saturates, and seeds 0 to 7,499 then gave no panic in 20,504,832 inputs.

When `Hurry` later came to carry a whole rank, the fuzzer found at seed 440 that a peer could set its `rebuild` flag, and so make
an owner take a first run for a rebuild. The owner now asks the run itself.

To see whether the fuzzer can fail, we turned off 15 checks, one at a time, and ran the 100 seeds of `cargo test`. It found
a panic for 7: the ranges of claims, loads, incarnations, resources, task numbers and sizes, and the count of outputs. It
found none for the other 8, which come from reading the code: among them a follower with other needs than its leader,
and a `Free` from a node that is not the owner's. So a clean run is weak evidence about faults that take several messages.

## Decisions

- **Check in the core, not in the decoder.** Many of the checks need the node's state, and one place is easier to review.
  The simulator then runs them too, and fails a seed if a correct message is refused.
- **Ask for a verdict, besides closing the link.** A link that stayed closed between two live members would leave reads
  waiting for ever, since the head vouches for both. That is worse than the panic, which at least ended in a verdict.
  The node does not declare the peer dead by itself, because it would free what the peer holds before anybody else knew.
- **The limit on incarnation numbers moves with the horizon.** With a fixed limit, a member that claimed the last number
  would take the horizon past it, and nobody could join again. Two cases remain. After such a claim, a head that starts
  with an empty disk can refuse the nodes' horizon until they restart. And a million claims in a row reach the fixed
  limit of 2^31.
- **Catching the panic was not tried.** The core would be left half changed, and could then give a wrong answer.

## The protocol number

Two builds that were both 0.1.0 connected and misread each other. The handshake now compares a number too, inside the
version string so that 0.1.0 can print it. A test derives the definition of every type that crosses the network, and the
bytes of a sample of every variant, and compares them with a file. A hash of that file could have served as the number,
but could not be raised for a change of meaning alone, and would not tell an operator which build is older.

## Tunnels and large batches

The head, and every node, relayed to any address for a caller with the secret. They now relay only to an address that a
live member advertises. A member can advertise anything, so a relay's loopback is also closed to callers from other
machines. A standby that has never led knows no members and refuses, and the caller tries the next head.

All that one poll sent to a peer was one batch, and the receiver refused one over 4 GiB on every new connection. The sender
now starts another batch at 64 MiB or 65,536 messages. Only a task with millions of inline inputs could exceed the limit
in one message, so that is refused at the call.
