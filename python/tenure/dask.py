"""A Dask scheduler: `collection.compute(scheduler=tenure.dask.get)`.

Importing this makes Dask shuffle with tasks by default. Its own default shuffles through one machine's disk.
"""

import dask

from tenure._connectors import oldest_versions

oldest_versions.require(dask)

from tenure._connectors.dask_scheduler import get  # noqa: E402  An older Dask lacks what that module imports.

__all__ = ["get"]
