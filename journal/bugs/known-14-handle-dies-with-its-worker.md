# known-14: a handle that a task has made dies with its worker (fixed, and a limit)

**Found by** a review of the documents' limits.

**How it showed.** A task returned the handle of a `put` or of a child, and its worker or its node then died. Reads raised `OwnerLostError`.

**Fix.** A task can [hand over](../handing-over.md) what it returns, and does so by default on a node with `--spot`. That page also shows why it cannot be the default elsewhere.

**What is left.** Without that option a returned handle still dies with its worker, as the frozen scenarios demand. An `Executor(1)` now [keeps its worker through a drain](../spot-nodes.md), and loses its state only with its machine.

**Tests.** `tests/references/test_handing_over.py`, and `crates/sim/tests/cases/twins.rs`.
