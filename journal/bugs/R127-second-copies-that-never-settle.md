# R127: second copies push each other out for ever

Endless work. Found by a tester, in the review of fb957a63.

## How it showed

A driver held 130 MB of doubted results, and the cluster's stores and disks had 240 MB. With nothing running, the nodes went on downloading and spilling about 11 MB/s for as long as
they were watched. Disks kept swinging between half full and full, so which results had a second copy kept changing. With plain results nothing moves.

## Cause

A node adopts a second copy as it would a draining node's only one (`store/mod.rs:435`), so a full disk drops its spares to make room (`store/shelf.rs:263`). Each result that has
lost its second copy then asks again (`owner/precautions.rs:139`, and every 3 s at `:154`). Only the owner's own node checks `has_room_to_spare`.

## Fix

A node is told that a copy is a second (`TakeSecond`), and declines it if it has no room. Such a download never has another second copy moved.
See [the second copy](../doubted-results.md#the-second-copy). The owner still asks one node every 3 s for each result that lacks a second copy.

## Tests

`test_an_idle_cluster_stops_writing_second_copies_for_which_it_has_no_room`, in `tests/bugs/test_core_under_faults.py`.

## Review

See [R120](R120-last-copy-in-reach.md#review). If every node declines, each doubted result waits its whole 3 s, though all have answered.
