# oncall-12: A node loses its place for code at a logout (open)

A tester of the operator's tools found it at e592424b. It is a regression. Its kind is "other promise" (model-labelled).

**How it showed.** A user with a network home starts a node and logs out. The system removes `XDG_RUNTIME_DIR`, and tasks with sent code and submitted scripts then fail there.

**The cause.** The place is chosen once. The node's `--dir` is below a shared folder, where another user could plant code.

**A fix.** None was tried. The node has no other private place, so it can at best stop, and say why.

**The test.** Run `pytest tests -k has_logged_out`.
