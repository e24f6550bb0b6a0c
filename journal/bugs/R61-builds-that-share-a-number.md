# R61: builds that misread each other can share a protocol number

Found by a tester, in the review of e9aff426.

## How it showed

Builds that misread each other share protocol 22. One such driver has every node declared dead.

## Cause

Files and lines are those of e9aff426.

- [machines 8](../finds/machines.md#8-builds-that-misread-each-other-share-protocol-22-and-one-such-driver-has-every-node-declared-dead): messages 23 to 25 in crates/link/tests/protocol.txt were renumbered while crates/link/PROTOCOL was kept at, or set back to, 22. The main line has three different pins under 22. The pins also leave out what Python sends: `Setup` and `Source` changed their fields under it.

## Fix

The handshake compares a checksum of the pinned messages and of the text of every module in the Python package
(crates/python/src/versions.rs). A test keeps the pins true, and the modules are read as the package is imported, so no number that is kept by hand matters to either.

The nodes died because that driver could not read them, and so asked the head to fence them. The head now ignores a driver's request. To
that driver the node stays silent, as behind a cut.

A message that is well formed but false, such as a verdict in a `Hello`, is still believed: that is how a new head catches up. A change in what the Rust code
means by a message, with the same encoding and the same Python, still needs the number raised by hand.

## Cost

Builds that differ in a comment are refused too. Each import of the package reads its modules once more.

## Tests

`test_a_driver_is_refused_if_any_module_of_its_build_differs` in `tests/bugs/test_heads_and_builds.py`,
`the_handshake_shows_a_checksum_of_the_pins` in `crates/link/tests/protocol.rs`, and
`a_driver_that_cannot_read_the_nodes_gets_none_declared_dead` in `crates/sim/tests/heads/violations.rs`.
The tester's `driver_of_another_build` needs `OTHER_BUILD`.

## Review

Accepted, as they should be: a copy of the package, a tree of links to it, `-OO`, and an editor's or a patch's files in it. The source tree and the wheel have the same modules.
Refused, though earlier builds ran them: an install with `.pyc` files alone, a checkout with CRLF line ends, and one with a module left over from another
version. A dangling link named like a module fails the import, with an error that names no file. These were left. Only one patch version of Python was at hand.
