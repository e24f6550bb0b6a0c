"""The script's functions that a job's module holds too, as after `hooks.PRICE = price`.

Such a function reaches a worker twice: with the module's state, and with a call. The call's then takes the
other's place, so that the module and the calls share one function, with its cache and its attributes.
"""

import functools
import gc
from collections.abc import Iterator
from types import CellType, FunctionType
from typing import Any, NamedTuple

from tenure._inspection import declarations, modules, reach
from tenure._state.snapshot import Snapshot
from tenure._values import derived


class Held(NamedTuple):
    module: str
    path: str
    position: int
    """Among the functions of its name in that variable, as several lambdas are."""
    namesake_count: int


def places(snapshot: Snapshot) -> dict[int, list[Held]]:
    """By the `id` of each function."""
    found: dict[int, list[Held]] = {}
    for place, value in _variables_with_functions(snapshot):
        in_order = set(map(id, gc.get_referents(value))) if type(value) in (dict, list, tuple) else set()
        for namesakes in _functions_in(reach.objects_in([value])).values():
            # Deeper in a copy, the walk may meet them in another order.
            if len(namesakes) == 1 or in_order.issuperset(map(id, namesakes)):
                for position, it in enumerate(namesakes):
                    found.setdefault(id(it), []).append(Held(*place, position, len(namesakes)))
    return found


def _variables_with_functions(snapshot: Snapshot) -> Iterator[tuple[modules.Place, object]]:
    """Those that travel, and those of other modules that have imported such a function."""
    for name, module in modules.job_modules().items() if snapshot.values else ():
        for path, value in modules.variables_of(module):
            may_have = (name, path) in snapshot.values or _functions_in({0: value})
            if may_have and not declarations.is_local(f"{name}.{path}"):
                yield (name, path), value


def replace(place: Held, holder: Any) -> object:
    """Returns the other copy, or `None` if the initializer or a call has put something else there."""
    variable = [value := modules.read(place[:2])]
    objects = reach.objects_in([variable])
    if len(namesakes := _functions_in(objects).get(holder.__qualname__, [])) != place.namesake_count:
        return None
    _replace_in(objects, namesakes[place.position], holder)
    if variable[0] is not value:
        modules.write(place[:2], variable[0])
    return namesakes[place.position]


def _functions_in(objects: reach.Objects) -> dict[str, list[object]]:
    found: dict[str, list[object]] = {}
    for it in objects.values():
        # `in` would run a metaclass's `__eq__`.
        if (type(it) is FunctionType or type(it) is reach.Cached) and it.__module__ == "__main__":
            found.setdefault(it.__qualname__, []).append(it)
    return found


def _replace_in(objects: reach.Objects, old: object, new: object) -> None:
    def swap(it: Any) -> Any:
        return new if it is old else it

    for owner in [it for it in objects.values() if id(old) in map(id, gc.get_referents(it))]:
        if isinstance(owner, tuple):
            _replace_in(objects, owner, copy := tuple.__new__(type(owner), map(swap, owner)))
            derived.set_attributes(copy, derived.attributes_of(owner))
            objects[id(copy)] = copy
        elif isinstance(owner, list):
            list.__setitem__(owner, slice(None), [*map(swap, list.__iter__(owner))])
        elif isinstance(owner, dict):
            dict.update(owner, {key: new for key, it in dict.items(owner) if it is old})
            if type(owner) is dict and old in owner:
                owner.update([(swap(key), owner.pop(key)) for key in list(owner)])
        elif isinstance(owner, set):
            set.symmetric_difference_update(owner, {old, new} if old is not new and old in owner else ())
        elif isinstance(owner, CellType):
            owner.cell_contents = new
        elif isinstance(owner, functools.partial):
            owner.__setstate__((swap(owner.func), owner.args, owner.keywords, vars(owner)))  # type: ignore[attr-defined]
        elif not reach.is_code(type(owner)):
            attributes = derived.attributes_of(owner)
            derived.set_attributes(owner, {name: new for name, it in attributes.items() if it is old})
