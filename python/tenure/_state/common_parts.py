"""Keeps shared the objects that several travelling variables lead to, such as a trade that is in two lists.

Each variable has a pickle of its own, since a worker loads only those of the modules that it imports. So what
they have in common goes in one more pickle, to which theirs refer.
"""

import collections
from collections.abc import Iterable, Mapping

from tenure._inspection.digests import ModuleDigest, Variable
from tenure._inspection.modules import Place
from tenure._state import copies, filling


def groups(places: Iterable[Place], digests: Mapping[str, ModuleDigest]) -> list[list[Place]]:
    """Those of the variables that share objects, directly or through one another."""
    group_of = {it: {it} for it in places}
    for module, path in list(group_of):
        for other, _ in shares_of((module, path), digests):
            if other in group_of and group_of[other] is not group_of[module, path]:
                joined = group_of[other] | group_of[module, path]
                group_of.update(dict.fromkeys(joined, joined))
    return [sorted(group) for place, group in group_of.items() if len(group) > 1 and place == min(group)]


def variable_at(place: Place, digests: Mapping[str, ModuleDigest]) -> Variable | None:
    return digests[place[0]].variables.get(place[1]) if place[0] in digests else None


def shares_of(place: Place, digests: Mapping[str, ModuleDigest]) -> tuple[tuple[Place, int], ...]:
    return variable.shares if (variable := variable_at(place, digests)) else ()


def dump_together(values: Mapping[Place, object]) -> dict[Place, copies.Copy]:
    """New pickles for these variables. There are none if they share nothing but whole variables."""
    distinct = {id(it): it for it in values.values()}
    parts = [copies.parts_of(it) for it in distinct.values()]
    holders = collections.Counter(key for each in parts for key in each)
    shared = {
        key: it for each in parts for key, it in each.items() if holders[key] > 1 and key not in distinct
    }
    if not shared:
        return {}
    common = copies.dump(tuple(shared.values()))
    places: dict[int, Place | None] = {key: (copies.COMMON, str(index)) for index, key in enumerate(shared)}
    return {
        place: copies.dump(it, places | filling.own_place(place, it)).beside(common)
        for place, it in values.items()
    }
