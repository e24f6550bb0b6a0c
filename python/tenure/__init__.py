"""Runs Python tasks across a cluster, and rebuilds their results when machines die.

import tenure

@tenure.remote
def square(x):
    return x * x

tenure.get([square.remote(x) for x in range(4)])  # [0, 1, 4, 9]
"""

from tenure import exceptions
from tenure._cluster import RuntimeContext, available_resources, cluster_resources, get_runtime_context, nodes
from tenure._native import ObjectRef, __version__
from tenure._remote import RemoteFunction, remote
from tenure._results import cancel, get, put, wait
from tenure._session import init, is_initialized, shutdown

__all__ = [
    "ObjectRef",
    "RemoteFunction",
    "RuntimeContext",
    "__version__",
    "available_resources",
    "cancel",
    "cluster_resources",
    "exceptions",
    "get",
    "get_runtime_context",
    "init",
    "is_initialized",
    "nodes",
    "put",
    "remote",
    "shutdown",
    "wait",
]
