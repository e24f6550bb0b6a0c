"""An argument or a result that is also a key of a table of the script or of a module.

An object that equals only itself arrives as a copy, which the task would not find in that table.
"""

import contextlib
import copy
import io
import itertools
import sys
import weakref
from collections.abc import Callable, Iterable, Mapping, Set
from typing import Any, NoReturn

from tenure._inspection import declarations, reach
from tenure._inspection.reach import Objects, is_jobs, keys_of_tables_in
from tenure._native import ObjectRef, pickle_built_in
from tenure._script_globals.scripts import Script
from tenure._values import derived, pickling
from tenure.exceptions import StateError

_HOOKS = "__eq__", "__hash__", "__new__", "__reduce__", "__reduce_ex__"


class _InAPut(weakref.ref[object]):
    __slots__ = "handles", "key"
    key: int
    handles: set[int]
    """The hashes of the handles. Objects that were first put together share this, which saves much memory."""


_in_puts: dict[int, _InAPut] = {}
"""By `id`, the objects in `put` values that equal only themselves."""

_inside: dict[int, frozenset[int]] = {}
"""By a handle's hash, those of the values with such objects that it leads to, itself included."""


class _DataPickler(pickling.ValuePickler):
    is_loaded = False

    def reducer_override(self, obj: Any) -> Any:
        is_code = obj is not tuple and reach.is_code(type(obj))
        return (tuple, ()) if is_code else super().reducer_override(obj)


def _objects_in(values: Iterable[object]) -> Objects:
    """With those that only a reducer shows, such as the cells of an array."""
    objects = reach.objects_in(values)
    if opaque := set(filter(_may_hide_objects, set(map(type, objects.values())))):
        pickler = _DataPickler(io.BytesIO(), protocol=5, buffer_callback=lambda _: None)
        for value in [it for it in objects.values() if type(it) in opaque]:
            with contextlib.suppress(Exception):  # Then it is not sent either.
                pickling.dump(pickler, value)
        objects |= {key: it for key, (_, it) in pickler.memo.copy().items()}
    return objects


def instances_in_cells(values: Iterable[object]) -> list[object]:
    """The instances of the job's classes that these values' frames and arrays have."""
    objects = reach.objects_in(values).values()
    kinds = {it for it in set(map(type, objects)) if it.__name__ in ("DataFrame", "Series", "ndarray")}
    tables = [it for it in objects if type(it) in kinds and _may_have_cells(it)] if kinds else []
    return [it for it in _objects_in(tables).values() if is_jobs(type(it))] if tables else []


def _may_have_cells(value: Any) -> bool:
    package = reach.package_of(type(value))
    return package == "pandas" or (package == "numpy" and bool(value.dtype.hasobject))


def _may_hide_objects(kind: type) -> bool:
    if kind in (dict, frozenset, list, set, tuple) or reach.is_constant(kind) or reach.is_code(kind):
        return False
    return not all(is_jobs(it) and reach.PICKLING_METHODS.isdisjoint(vars(it)) for it in kind.__mro__[:-1])


def is_found_only_by_identity(kind: type) -> bool:
    """A class with one of the hooks may make its copies equal, or one object."""
    return is_jobs(kind) and not any(name in vars(it) for it in kind.__mro__[:-1] for name in _HOOKS)


def among(variables: Mapping[str, object]) -> dict[int, str]:
    """By `id`, the keys that equal only themselves, each with the global that has the table."""
    tables = {name: it for name, it in variables.items() if pickle_built_in(it) is None}
    return {key: name for name, value in tables.items() for key in _keys_in(_objects_in([value]))}


def _keys_in(objects: Objects) -> set[int]:
    index = getattr(sys.modules.get("pandas"), "Index", ())
    indexes = (it for it in objects.values() if issubclass(type(it), index) and it.dtype == object)
    members = reach.with_parts_of_keys([*keys_of_tables_in(objects), *itertools.chain(*indexes)])
    decisive, seen = dict[type, list[str]](), set[int]()
    for key in members:
        if (kind := type(key)) not in decisive:
            decisive[kind] = (
                _decisive_attributes(key) if is_jobs(kind) and reach.is_hashed_by_value(kind) else []
            )
        if decisive[kind] and id(key) not in seen:
            seen.add(id(key))
            members += reach.with_parts_of_keys([*map(derived.attributes_of(key).get, decisive[kind])])
    kinds = set(filter(is_found_only_by_identity, decisive))
    return {id(it) for it in members if type(it) in kinds}


def _decisive_attributes(key: object) -> list[str]:
    """Those for which the key no longer equals itself once they are copies. One key stands for its class."""
    found = []
    for name, value in derived.attributes_of(key).items():
        if any(map(is_found_only_by_identity, set(map(type, reach.objects_in([value]).values())))):
            with contextlib.suppress(Exception):  # What cannot be copied is not sent either.
                if (other := copy.copy(key)) is not key and other == key:
                    object.__setattr__(other, name, copy.deepcopy(value))
                    found += [name] if other != key else []
    return found


def check(
    of_the_script: Mapping[int, str],
    of_modules: Set[int],
    variable_with: Callable[[object, Objects], str | None],
    arguments: Iterable[object],
    handles: Iterable[int] = (),
) -> None:
    """The keys are given by `id`. `variable_with` names the module's variable that has one."""
    objects = _objects_in(arguments)
    given = (hash(it) for it in objects.values() if type(it) is ObjectRef)
    if _in_puts and (values := _values_behind([*handles, *given])):
        for key in (_in_puts.keys() & of_the_script.keys()) | (_in_puts.keys() & of_modules):
            if (known := _in_puts.get(key)) is not None and not values.isdisjoint(known.handles):
                objects[key] = known()
    for key in filter(of_the_script.__contains__, objects):
        if not declarations.is_local(name := f"__main__.{of_the_script[key]}"):
            _refuse(objects[key], name)
    for key in objects.keys() & of_modules:
        if is_found_only_by_identity(type(it := objects[key])) and (found := variable_with(it, objects)):
            _refuse(it, found)


def note_own(script: Script) -> None:
    """No code has run yet, so these are the keys that the caller's tables have too."""
    if any(isinstance(it, type) and is_found_only_by_identity(it) for it in script.states()):
        script.own_keys = among({it: script.namespace.get(it) for it in script.names})


def check_result(value: object, script: Script) -> None:
    """A task's copy of a key would not be found in the table of its caller, or of any other reader."""
    brought = (it for it in script.brought_by_values() if isinstance(it, str))
    tables = among({it: script.namespace.get(it) for it in brought}) | script.own_keys
    objects = _objects_in([value]) if tables else {}
    found = objects.keys() & tables.keys()
    for key in found - _keys_in(objects) if found else ():
        variable = tables[key]
        # The task may have added a key, or have dropped one whose `id` is now another object's.
        is_callers = key in script.own_keys or not script.changes_in(variable)
        is_a_key = key in among({variable: script.namespace.get(variable)})
        if is_callers and is_a_key and not declarations.is_local(name := f"__main__.{variable}"):
            script.refuse(
                f"This result has a {type(objects[key]).__name__} that is a key in {name}, and equals only "
                "itself. Its reader gets a copy, and would not find that there. Give the class an __eq__ "
                "and a __hash__.",
                name,
            )


def has_an_object_of_a_put(value: object) -> bool:
    return bool(_in_puts) and not _in_puts.keys().isdisjoint(reach.objects_in([value]))


def has_any_been_put() -> bool:
    return bool(_in_puts)


def _values_behind(handles: Iterable[int]) -> frozenset[int]:
    return frozenset[int]().union(*filter(None, map(_inside.get, handles)))


def note_inner_handles(handle: ObjectRef[Any], inner: list[int]) -> None:
    if found := _values_behind([hash(handle), *inner]):
        _inside[hash(handle)] = found


def note_put(handle: ObjectRef[Any], value: object, kinds: set[type], shared: Iterable[int]) -> None:
    """A value that has its own table with such a key is taken to look it up there. See `Manifest.shared`."""
    objects, kinds = _objects_in([value]), {it for it in kinds if it.__weakrefoffset__}
    own_keys, number, first = _keys_in(objects).union(shared), hash(handle), set[int]()
    for key in [key for key, it in objects.items() if type(it) in kinds and key not in own_keys]:
        if (known := _in_puts.get(key)) is None:
            known = _in_puts[key] = _InAPut(objects[key], _forget)
            known.key, known.handles = key, first
        known.handles.add(number)
    _inside[number] = frozenset([number])


def _forget(dead: _InAPut, pop: Callable[[int, None], object] = _in_puts.pop) -> None:
    pop(dead.key, None)  # It may run after the interpreter has cleared this module.


def _refuse(key: object, name: str) -> NoReturn:
    raise StateError._about(
        f"This call's arguments have a {type(key).__name__} that is a key in {name}, and equals only itself. "
        "A task gets a copy of it, and would not find that there. Give the class an __eq__ and a __hash__, "
        f'or make the table an argument instead. If no task looks it up, add tenure.local("{name}").',
        name,
    )
