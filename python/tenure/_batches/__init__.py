"""`f.map` and `Batch`, built on ordinary tasks. See docs/batches.md.

The caller (`mapping`) cuts its iterables (`columns`) into parts (`sizes`), and submits a task for each before
it returns. A worker runs a part's items one by one (`running`), and returns their values (`parts`). If the
part turns out long while CPUs are idle, the worker hands the rest to child tasks (`splitting`).
Under a checkpoint that has saved some parts, only the others are submitted (`completing`).

**A part's value is the same however its items were shared out**, so it is rebuilt and verified like any
other result.
"""

from tenure._batches.batch import Batch
from tenure._batches.mapping import submit_map

__all__ = ["Batch", "submit_map"]
