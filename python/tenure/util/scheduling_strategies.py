"""Values for the `scheduling_strategy` option."""

from tenure._api.strategies import NodeAffinitySchedulingStrategy
from tenure.util.placement_group import placement_group

PlacementGroupSchedulingStrategy = placement_group

__all__ = ["NodeAffinitySchedulingStrategy"]
