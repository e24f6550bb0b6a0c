"""Names that programs written for Ray look for in `ray.util`."""

from tenure.util import scheduling_strategies

__all__ = ["scheduling_strategies"]
