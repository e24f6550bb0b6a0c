"""Names that programs written for Ray look for in `ray.util`."""

import importlib
from typing import TYPE_CHECKING

from tenure.util import scheduling_strategies
from tenure.util.actor_pool import ActorPool

if TYPE_CHECKING:
    from tenure.util import queue as queue
else:

    def __getattr__(name):
        """The queue needs `asyncio`, which is slow to import."""
        if name == "queue":
            return importlib.import_module("tenure.util.queue")
        raise AttributeError(f"module 'tenure.util' has no attribute {name!r}")


__all__ = ["ActorPool", "scheduling_strategies"]
