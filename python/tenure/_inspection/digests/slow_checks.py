"""The one warning that a large variable makes the check at each call slow."""

import time
import warnings
from collections.abc import Mapping

from tenure._inspection import sightings
from tenure._inspection.digests import caches
from tenure._inspection.digests.comparison import Place
from tenure._inspection.digests.objects import Node, Objects

SLOW_NS = 50_000
IN_A_ROW = 100
"""A single check may be slow because the machine is busy, and a few calls lose nothing worth a warning."""
IN_A_ROW_FOR_ADOPT = 10
_WORTH_A_DECLARATION_NS = 1_000_000

_has_warned = False


def warn_once(objects: Objects, variables: Mapping[Place, Node]) -> None:
    """Only of a variable whose size alone explains the time, and not of one that is sent and so changes."""
    global _has_warned
    if _has_warned or caches.is_in_a_worker or not variables:
        return
    totals = (sum(it.values()) for it in objects.costs_ns_of([*variables.values()]))
    cost_ns, place = max(zip(totals, variables, strict=True))
    if cost_ns >= SLOW_NS and not objects.contents.scope.overlaps_sent(".".join(place)):
        _has_warned, name = True, ".".join(place)
        warnings.warn(
            f"Each call takes at least {cost_ns // 1000} microseconds to check that {name} has not changed. "
            f'If it has arrays that never change, make them read-only and add tenure.constant("{name}"). '
            f'If each process may have its own, add tenure.local("{name}").',
            stacklevel=1,
        )


def tell_adopt(objects: Objects, variables: Mapping[Place, Node], check_ns: int) -> None:
    """Shares the time of one check among the variables, by how long each takes to read."""
    if sightings.folder is None or caches.is_in_a_worker or check_ns < _WORTH_A_DECLARATION_NS:
        return
    times_ns = {}
    for place, node in variables.items():
        start_ns = time.perf_counter_ns()
        Objects(objects.contents, watches=False).digests_of([objects.graph[node]], [])
        times_ns[".".join(place)] = time.perf_counter_ns() - start_ns
    total_ns = sum(times_ns.values())
    for name, time_ns in times_ns.items():
        if (share_ns := check_ns * time_ns // total_ns) >= _WORTH_A_DECLARATION_NS:
            sightings.record("slow", name, str(share_ns // 1000))
