"""`tenure.per_worker`: an object that each worker builds once. See docs/per-worker.md.

The handle's value is only a `recipe`, so it is counted, freed and rebuilt like any other. A worker swaps it
among a task's arguments for the object from its `cache`. The core routes tasks to the workers that have
their objects (`policy/affinities.rs`), but no result depends on that.
"""

from tenure._per_worker.cache import build_among
from tenure._per_worker.recipe import per_worker

__all__ = ["build_among", "per_worker"]
