"""Objects of the job's that are hashed by their attributes, and are in a circle through sets or keys.

Pickle puts such an object into a set before it has given it any attribute, so the load raises or loses
members. Here it is made with the attributes that its hash needs, and gets the rest as usual. **A trial must
show that those give the same hash, or the pickling raises `StateError`.**
"""

import copyreg
from types import FunctionType
from typing import Any

from tenure._inspection import reach
from tenure._values import derived, early_keys
from tenure.exceptions import StateError

_SHORT_LOOK_LEVELS, _SHORT_LOOK_PARTS = 6, 100


def is_key(kind: Any) -> bool:
    is_written = reach.is_jobs(kind) and type(kind.__hash__) is FunctionType
    return is_written and kind.__hash__.__module__ != "enum" and early_keys.reads_attributes(kind.__hash__)


class Search:
    """Finds those in one pickle. It walks each object once, however many keys lead to it."""

    def __init__(self) -> None:
        self._walked = reach.Objects()
        self._in_circles = set[int]()
        self._is_open = reach.OpenClasses()

    def is_in_a_circle(self, key: object) -> bool:
        if id(key) not in self._walked and self._may_lead_back(key):
            objects = near = self._new_objects_in([key])
            # Each round drops the outermost tables. What is never dropped is in a circle, or behind one.
            while (keys := _keys_in(near)) and len(fewer := self._new_objects_in(keys)) < len(near):
                near = fewer
            self._in_circles.update(near if keys else ())
            self._walked |= objects
        return id(key) in self._in_circles

    def _may_lead_back(self, key: object) -> bool:
        """Most keys have only a few levels of numbers, strings and other keys, which a short look shows."""
        level = [key]
        for _ in range(_SHORT_LOOK_LEVELS):
            if len(parts := reach.parts_of(*level)) > _SHORT_LOOK_PARTS:
                break
            level = [
                it
                for it in parts
                if type(it) not in reach.ATOMS and self._is_open[type(it)] and id(it) not in self._walked
            ]
            if not level:
                return False
        return True

    def _new_objects_in(self, values: list[object]) -> reach.Objects:
        found = reach.objects_in(values, self._walked, self._is_open)
        return {key: it for key, it in found.items() if key not in self._walked}


def _keys_in(objects: reach.Objects) -> list[object]:
    return [it for it in reach.keys_of_tables_in(objects) if reach.is_hashed_by_value(type(it))]


def reduce(key: Any) -> Any:
    kind, reduced = type(key), key.__reduce_ex__(5)
    if isinstance(reduced, str) or any(it is not kind for it in reduced[1]):
        return reduced  # Its class has chosen what it is made with.
    is_plain = reduced[0] is vars(copyreg)["__newobj__"] and reduced[3:] == (None, None)
    if is_plain and not hasattr(kind, "__del__"):  # That would run for each trial.
        attributes = derived.attributes_of(key)
        trials = _make(kind, attributes), _make(kind, attributes)
        if (wanted := _hash_of(trials[0])) is None or wanted != _hash_of(trials[1]):
            return reduced  # It has no hash, or goes by its identity.
        first = _first_attributes(kind, attributes, reduced[2], wanted)
        if _hash_of(_make(kind, first)) == wanted:
            return _make, (kind, first), reduced[2], None, None, _set_state
    raise StateError._about(
        f"Objects of {kind.__module__}.{kind.__qualname__} are hashed by their attributes, and lead back to "
        "themselves through a set or a dict's keys. Their copies would be hashed before they have those "
        "attributes. Give the class a __reduce__ that passes them to its constructor, or no __hash__.",
        f"{kind.__module__}.{kind.__qualname__}",
    )


def _first_attributes(kind: type, attributes: dict[str, Any], state: Any, wanted: int) -> dict[str, object]:
    """Those that the hash needs, and the simple ones, which tell apart two keys with the same hash.

    What a `__getstate__` leaves out must stay behind, since it may be a hash that has been cached.
    """
    parts = reach.parts_of(state)
    in_state = set(map(id, [*parts, *reach.parts_of(*(it for it in parts if type(it) is dict))]))
    first = {name: it for name, it in attributes.items() if id(it) in in_state}
    for name in [name for name, it in first.items() if not _is_simple(it)]:
        others = {other: it for other, it in first.items() if other != name}
        if _hash_of(_make(kind, others)) == wanted:
            first = others
    return first


def _is_simple(value: Any) -> bool:
    if type(value) is tuple:
        return all(map(_is_simple, value))
    return reach.is_constant(type(value)) or getattr(type(value).__hash__, "__module__", None) == "enum"


def _hash_of(key: object) -> int | None:
    try:
        return hash(key)
    except Exception:
        return None


def _make(kind: type, attributes: dict[str, object]) -> object:
    key: object = object.__new__(kind)
    derived.set_attributes(key, attributes)
    return key


def _set_state(key: Any, state: Any) -> None:
    if type(key).__dictoffset__:
        object.__getattribute__(key, "__dict__").clear()  # The attributes are to keep their order.
    derived.set_state(key, state)
