# RA9: second copies push each other out for ever (open)

Endless work. Found by a tester, in the review of fb957a63. The cause was read in the code, and no fix has been tried.

## How it showed

A driver held 130 MB of doubted results, and the cluster's stores and disks had 240 MB. With nothing running, the nodes went on downloading and spilling about 11 MB/s for as long as
they were watched. Disks kept swinging between half full and full, so which results had a second copy kept changing. With plain results nothing moves.

## Cause

A node adopts a second copy as it would a draining node's only one (`store/mod.rs:435`), so a full disk drops its spares to make room (`store/shelf.rs:263`). Each result that has
lost its second copy then asks again (`owner/precautions.rs:139`, and every 3 s at `:154`). Only the owner's own node checks `has_room_to_spare`.

## Proposed fix

Let `Adopt` say that the copy is a spare, and have a node decline one for which it has no room to spare. Lengthen the pause between tries.

## Tests

`test_an_idle_cluster_stops_writing_second_copies_for_which_it_has_no_room`, in `tests/bugs/test_core_under_faults.py`.
