# oncall-12: A node loses its place for code at a logout (open)

A tester of the operator's tools found it at e592424b. It is a regression. Its kind is "other promise" (model-labelled).

**How it showed.** A user with a network home starts a node and logs out. The system removes `XDG_RUNTIME_DIR`, and tasks with sent code and submitted scripts then fail there.

**The cause.** The place is chosen once. The node's `--dir` is below a shared folder, where another user could plant code.

**Why there is no fix.** `XDG_RUNTIME_DIR` is taken only if the user has no cache folder that suits. Once it has gone, only root can make it again, and
every folder that is left to that user is below a shared one. Using one of those would bring back [R5](R5-a-folder-that-a-cleaner-removed.md), in which
another user's code runs. Refusing `XDG_RUNTIME_DIR` from the start would stop the nodes whose user stays logged in, which work today.

**The test.** Run `pytest tests -k has_logged_out`.
