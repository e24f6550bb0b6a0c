"""Values for the `scheduling_strategy` option."""

from tenure._api.strategies import NodeAffinitySchedulingStrategy

__all__ = ["NodeAffinitySchedulingStrategy"]
