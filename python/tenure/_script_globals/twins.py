"""An argument's code may keep one of the script's globals, or a part of one, which then arrives as a copy.

It may be in a default, a closure, a class or another global. The caller says where the script has it, and the
task's own object takes its place. Otherwise `rate is MISSING` would be false, and a bump would be missed.
"""

import contextlib
import functools
import gc
from collections.abc import Callable, Iterable, Iterator
from itertools import chain, compress, filterfalse, islice
from types import FunctionType
from typing import Any

from tenure._script_globals import namespaces
from tenure._values import classes

Path = tuple[Any, ...]
"""The name of a global, and then keys, attributes and positions."""
Twins = dict[int, object]
"""The task's objects, by the ids of their copies."""

_MOST_PARTS = 1000
"""How far the caller searches each value, at each call."""
_ATOMS = {bool, bytes, complex, float, int, str, type(None)}
_PICKLING = ("__getstate__", "__reduce__", "__reduce_ex__")
_Slot = tuple[object, Callable[[Any], object]]
"""A value, and what assigns another in its place."""

mentioned: set[str] = set()
"""The script's globals that the functions of this process's calls have mentioned."""


# The caller's side


class Search:
    """Finds objects among the script's globals, and among the parts of those that tasks mention."""

    def __init__(self, namespace: namespaces.Namespace, value: object) -> None:
        self._namespace, self._value = namespace, value

    @functools.cached_property
    def _of_the_value(self) -> dict[int, object]:
        """The argument itself is a copy, and its code must go on sharing these with it."""
        return _objects_in([self._value])

    @functools.cached_property
    def _variables(self) -> list[tuple[str, object]]:
        return [
            it for it in self._namespace.copy().items() if it[0][:2] != "__" and type(it[1]) not in _ATOMS
        ]

    @functools.cached_property
    def _parts(self) -> list[tuple[str, object, dict[int, object]]]:
        return [(name, it, _objects_in([it])) for name, it in self._variables if name in mentioned]

    def links_of(self, kept: list[object]) -> list[tuple[Path, object]]:
        """The objects in these values that the script has too, each with its place there."""
        if not (held := _objects_in(kept)):
            return []
        links: list[tuple[Path, object]] = [((name,), it) for name, it in self._variables if id(it) in held]
        for name, whole, parts in self._parts:
            outside = _objects_in(kept, whole) if id(whole) in held else held
            links += _links_into(name, whole, outside.keys() & parts.keys())
        return [it for it in links if id(it[1]) not in self._of_the_value]


def _objects_in(level: list[Any], left_out: object = None) -> dict[int, object]:
    """By `id`, the nearest. It runs at each call, so it goes by whole levels."""
    found: dict[int, object] = {}
    seen = {id(left_out)}
    while level and len(found) < _MOST_PARTS:
        level = level[: 2 * _MOST_PARTS]
        samples = dict(zip(map(type, level), level, strict=True))
        data = {kind for kind, it in samples.items() if _is_data(it)}
        level = list(compress(level, map(data.__contains__, map(type, level))))
        new = dict(zip(map(id, level), level, strict=True))
        level = list(map(new.get, filterfalse(seen.__contains__, new)))
        found.update(zip(map(id, level), level, strict=True))
        seen.update(new)
        plain = data & {list, set, tuple, dict}
        tables = {it for it in data - plain if _table_of(samples[it]) is not None}
        others = map(_table_of, compress(level, map(tables.__contains__, map(type, level))))
        level = gc.get_referents(*compress(level, map(plain.__contains__, map(type, level))), *others)
    return found


def _links_into(name: str, whole: object, ids: set[int]) -> Iterator[tuple[Path, object]]:
    waiting, seen = list[tuple[Path, Any]]([((name,), whole)]), set[int]()
    for path, value in waiting:
        if not ids or len(seen) > 4 * _MOST_PARTS:
            return
        if _is_data(value) and id(value) not in seen:
            seen.add(id(value))
            waiting += (((*path, key), it) for key, it in islice(_entries_of(value), _MOST_PARTS))
            if id(value) in ids:
                ids.remove(id(value))
                yield path, value


def kept_by(function: FunctionType) -> list[object]:
    """Apart from its globals."""
    cells = (value for value, _ in _cells_of(function))
    return [*(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values(), *cells]


# The worker's side


def find(namespace: namespaces.Namespace, path: Path) -> object:
    """`None` if the task has nothing there."""
    value: Any = namespace
    for key in path:
        if type(value) in (list, tuple):
            value = value[key] if type(key) is int and key < len(value) else None
        else:
            value = dict.get(table, key) if (table := _table_of(value)) is not None else None
    return value


def stays_in_place(namespace: namespaces.Namespace, path: Path) -> bool:
    """Not a part of a global, where a task may have put another, nor a value that is changed that way."""
    return len(path) == 1 and type(find(namespace, path)).__hash__ in (None, vars(object)["__hash__"])


def replace(code: Iterable[Any], values: Iterable[object], twins: Twins) -> None:
    """In these functions and classes, and inside these values."""
    slots = [it for each in code for it in _slots_of(each)]
    waiting: list[Any] = [*values, *(value for value, _ in slots)]
    seen = {*twins, *map(id, twins.values())}
    for value in waiting:
        if _is_data(value) and id(value) not in seen:
            seen.add(id(value))
            if not _ATOMS.issuperset(map(type, parts := list(_parts_of(value)))):
                waiting += parts
                if not twins.keys().isdisjoint(_ids_in(parts)):
                    _replace_inside(value, twins)
    for value, assign in slots:
        if (new := twin_of(value, twins)) is not value:
            assign(new)


def _replace_inside(value: Any, twins: Twins) -> None:
    if type(value) is list:
        value[:] = [twin_of(it, twins) for it in value]
    elif type(value) is set:
        members = [twin_of(it, twins) for it in value]
        value.clear()
        value.update(members)
    elif (table := _table_of(value)) is not None:
        entries = [(twin_of(key, twins), twin_of(it, twins)) for key, it in table.items()]
        table.clear()
        for key, it in entries:
            table[key] = it


def twin_of(value: Any, twins: Twins) -> Any:
    if id(value) in twins or type(value) is not tuple or twins.keys().isdisjoint(_ids_in(value)):
        return twins.get(id(value), value)
    return tuple(twin_of(it, twins) for it in value)


def _ids_in(values: Iterable[Any]) -> Iterator[int]:
    for value in values:
        yield id(value)
        yield from _ids_in(value) if type(value) is tuple else ()


def _slots_of(code: Any) -> Iterator[_Slot]:
    if type(code) is FunctionType:
        yield code.__defaults__, functools.partial(setattr, code, "__defaults__")
        yield code.__kwdefaults__, functools.partial(setattr, code, "__kwdefaults__")
        yield from _cells_of(code)
    else:
        for name, value in dict(vars(code)).items():
            if name[:2] != "__":
                yield value, functools.partial(classes.assign, code, name)


# What a value is made of


def _is_data(value: object) -> bool:
    return type(value) not in _ATOMS and not namespaces.is_code(value)


def _cells_of(function: FunctionType) -> Iterator[_Slot]:
    for cell in function.__closure__ or ():
        with contextlib.suppress(ValueError):  # It is empty.
            yield cell.cell_contents, functools.partial(setattr, cell, "cell_contents")


def _table_of(value: Any) -> dict[Any, Any] | None:
    """Its entries or its attributes. Not a library's, nor those that a pickle may leave out."""
    kind, module = type(value), str(type(value).__module__)
    if issubclass(kind, dict):
        return value if module in ("builtins", "collections") else None
    is_plain = module in ("__main__", "argparse", "types") or classes.is_of_the_job(module)
    has_hooks = is_plain and any(type(getattr(kind, it)) is FunctionType for it in _PICKLING)
    return vars(value) if is_plain and kind.__dictoffset__ and not has_hooks else None


def _entries_of(value: Any) -> Iterable[tuple[object, object]]:
    """With the keys that find them in another process too."""
    if type(value) in (list, tuple):
        return enumerate(value)
    entries = islice((_table_of(value) or {}).items(), _MOST_PARTS)
    return [(key, it) for key, it in entries if type(key) in _ATOMS and type(it) not in _ATOMS]


def _parts_of(value: Any) -> Iterable[object]:
    if type(value) in (list, set, tuple):
        return iter(value)  # type: ignore[no-any-return]
    return () if (table := _table_of(value)) is None else chain.from_iterable(table.items())
