# known-14: a handle that a task has made dies with its worker (narrowed)

**Found by** a review of the documents' limits.

**How it showed.** A task returned the handle of a `put` or of a child, and its worker or its node then died. Reads raised `OwnerLostError`.

**Fix.** A task can [hand over](../handing-over.md) what it returns, and does so by default on a node with `--spot`. That page also shows why it cannot be the default elsewhere.

**What is left.** A generator's items are not handed over, and an `Executor(1)` loses its state in a drain.

**Tests.** `tests/references/test_handing_over.py`, and `crates/sim/tests/cases/twins.rs`.
