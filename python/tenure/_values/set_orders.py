"""Keeps the order in which a set's reader inserts its members, however often tasks pass that set on.

A load inserts the members in the order of the pickle, which moves those that collide. So each further pickle
could give another order, and a sum over an item's set would depend on how its batch was split.
"""

import weakref
from typing import Any

from tenure._inspection import reach
from tenure._values import classes
from tenure._values.stand_ins import Loads

_orders: dict[int, tuple[weakref.ref[Any], list[object]]] = {}
"""By `id`, the sets whose members are to be inserted in this order."""


def sets_in(value: object) -> list[Any]:
    objects = reach.objects_in([value]).values()
    kinds = {frozenset, set}.intersection(map(type, objects))
    return [it for it in objects if type(it) in kinds] if kinds else []


def would_be_reordered(members: Any) -> bool:
    return [*members] != [*set(iter(members))]


def note(value: object) -> None:
    """Its sets are to keep the order that one pickle gives them."""
    for members in sets_in(value):
        # A step cannot make a set that a member leads back to.
        is_new = _order_of(members) is None and would_be_reordered(members)
        if is_new and not reach.mutable_among(reach.objects_in(members)):
            _remember(members, [*members])


def steps_for(value: object) -> list[tuple[object, Loads]]:
    """Each of its sets that has been noted, and still has the same members, with the step that makes it."""
    noted = ((it, _order_of(it)) for it in sets_in(value)) if _orders else ()
    return [(it, Loads(make, type(it), order)) for it, order in noted if order is not None]


def _order_of(members: Any) -> list[object] | None:
    _, order = _orders.get(id(members), (None, None))
    return order if order is not None and {*map(id, members)} == {*map(id, order)} else None


def make(kind: Any, order: list[object]) -> object:
    members = kind(order)
    if classes.running is not None:
        _remember(members, order)
    return members


def _remember(members: Any, order: list[object]) -> None:
    key, forget = id(members), _orders.pop
    _orders[key] = weakref.ref(members, lambda _: forget(key, None)), order
