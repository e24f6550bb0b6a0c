"""Names that programs written for Ray look for in `ray.util`."""

import importlib
from typing import TYPE_CHECKING

from tenure._api.cluster import get_node_ip_address
from tenure.util import scheduling_strategies
from tenure.util.actor_pool import ActorPool
from tenure.util.placement_group import (  # noqa: F401 (they only raise)
    get_placement_group,
    placement_group,
    placement_group_table,
    remove_placement_group,
)
from tenure.util.serialization import deregister_serializer, register_serializer

if TYPE_CHECKING:
    from tenure.util import multiprocessing as multiprocessing
    from tenure.util import queue as queue
else:

    def __getattr__(name):
        """These modules are slow to import."""
        if name in ("multiprocessing", "queue"):
            return importlib.import_module(f"tenure.util.{name}")
        raise AttributeError(f"module 'tenure.util' has no attribute {name!r}")


__all__ = [
    "ActorPool",
    "deregister_serializer",
    "get_node_ip_address",
    "register_serializer",
    "scheduling_strategies",
]
