"""The one warning that a large variable makes the check at each call slow."""

import warnings
from collections.abc import Mapping

from tenure._inspection.digests import caches
from tenure._inspection.digests.comparison import Place
from tenure._inspection.digests.objects import Node, Objects

SLOW_NS = 50_000
IN_A_ROW = 100
"""A single check may be slow because the machine is busy, and a few calls lose nothing worth a warning."""

_has_warned = False


def warn_once(objects: Objects, variables: Mapping[Place, Node]) -> None:
    """Only of a variable whose size alone explains the time, and not of one that is sent and so changes."""
    global _has_warned
    if _has_warned or caches.is_in_a_worker or not variables:
        return
    costs = objects.costs_ns()
    [findings] = objects.graph.survey([[*variables.values()]], [*costs])
    totals = (sum(costs[node] for node, _ in owned) for *_, owned in findings)
    cost_ns, place = max(zip(totals, variables, strict=True))
    if cost_ns >= SLOW_NS and not objects.contents.scope.overlaps_sent(".".join(place)):
        _has_warned, name = True, ".".join(place)
        warnings.warn(
            f"Each call takes at least {cost_ns // 1000} microseconds to check that {name} has not changed. "
            f'If it has arrays that never change, make them read-only and add tenure.constant("{name}"). '
            f'If each process may have its own, add tenure.local("{name}").',
            stacklevel=1,
        )
