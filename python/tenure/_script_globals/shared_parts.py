"""The objects that a value shares with the script's variables, as after `self.market = FX`.

The value's pickle has a copy of each, with a path to it from each such variable. A reader that has one of
those variables follows the path, so that a write through the value reaches the variable.
"""

import collections
import enum
import itertools
import sys
from collections.abc import Callable, Container, Iterable, Iterator, Mapping
from types import FunctionType, MemberDescriptorType
from typing import Any, Literal, NamedTuple

from tenure import _native
from tenure._inspection import reach
from tenure._inspection.digests.libraries import Memory
from tenure._inspection.mapped_files import bounds_of
from tenure._inspection.modules import ABSENT
from tenure._script_globals.variables import Variable, name_of

Step = tuple[str, Any]
"""How to get from an object to one of its parts: a kind of step, and a key, a position or a name."""

Path = tuple[Step, ...]


Tie = Literal["closure", "constructor", "method"]
"""What connects a value with a variable that it holds a part of. Its methods mention that variable, or only
its constructors do, or none of its code does, but one of its functions keeps the part."""


_WITH_WRAPPERS = "tenure._batches.harness", "tenure._batches.plan"


class Place(NamedTuple):
    variable: Variable
    path: Path | None
    """`None` if the part is inside a set, or inside an object that only its library can read."""


class Part(NamedTuple):
    value: object
    places: list[Place]
    is_held: bool
    """False if only variables share it."""


class _OpenClasses(reach.OpenClasses):
    """It also enters the runtime's own wrappers, such as that of a batch's fixed arguments."""

    def __missing__(self, kind: type) -> bool:
        is_a_wrapper = getattr(kind, "__module__", None) in _WITH_WRAPPERS and not reach.is_code(kind)
        return self.setdefault(kind, True) if is_a_wrapper else super().__missing__(kind)


def objects_of(values: Iterable[object], leaves: Container[int] = ()) -> reach.Objects:
    """All that the values lead to, also through the defaults and closures of functions."""
    found = reach.objects_in(values, leaves, is_open := _OpenClasses())
    new = found
    while functions := [it for it in reach.functions_among(new) if id(it) not in leaves]:
        kept = reach.objects_in((it for each in functions for it in reach.kept_by(each)), leaves, is_open)
        found |= (new := {key: it for key, it in kept.items() if key not in found})
    return found


def data_in(values: Iterable[object], leaves: Container[int] = ()) -> reach.Objects:
    """As `objects_of`, but it enters no function."""
    return reach.objects_in(values, leaves, _OpenClasses())


def data_among(values: Iterable[object], ids: list[frozenset[int]]) -> reach.Objects:
    """Of `data_in`, only the arrays and the objects with these `id`s. To list the rest is slow."""
    array = getattr(sys.modules.get("numpy"), "ndarray", None)
    return _native.objects_in(values, None, _OpenClasses(), (ids, array))


def held_by_instances(value: object, ids: frozenset[int]) -> reach.Objects:
    """The objects with these `id`s that an instance of the job's classes holds, as a bond holds its curve.

    An argument that is itself among them is a copy, and so its parts are not counted.
    """
    outside = (it for key, it in data_in([value], ids).items() if key not in ids)
    held = data_in(it for it in outside if reach.is_jobs(type(it)) and not reach.is_code(type(it)))
    return {key: held[key] for key in ids.intersection(held)}


def with_identity(objects: reach.Objects) -> reach.Objects:
    """Those that a copy could not stand in for. A program may test even a frozen instance with `is`."""
    kinds = {it for it in set(map(type, objects.values())) if reach.is_jobs(it)}
    kinds = {it for it in kinds if not issubclass(it, enum.Enum | type) and not hasattr(it, "__get__")}
    instances = {key: it for key, it in objects.items() if type(it) in kinds} if kinds else {}
    return reach.mutable_among(objects) | instances


def contents_of(variable: Variable, namespace: Mapping[str, Any]) -> list[object]:
    if isinstance(variable, str):
        return [namespace.get(variable)]
    return [] if issubclass(variable, enum.Enum) else reach.kept_by(variable)


def mutable_parts_and_memory(values: Iterable[object]) -> set[int]:
    """Two values can see each other's changes if these overlap. Two arrays may share only their memory."""
    return set(ids_of(reach.mutable_among(objects_of(values))))


def ids_of(objects: reach.Objects) -> frozenset[int]:
    """With a number for the memory under each array."""
    return frozenset(objects).union(Memory(it).key for it in arrays_among(objects))


def arrays_among(objects: reach.Objects) -> list[Any]:
    array = getattr(sys.modules.get("numpy"), "ndarray", None)
    return (
        [it for it in objects.values() if type(it) is array]
        if array in set(map(type, objects.values()))
        else []
    )


# The sender's side


def find(
    value: object,
    parts_of: Mapping[Variable, reach.Objects],
    namespace: Mapping[str, Any],
    left_out: Container[Variable],
    paths_in: Callable[[Variable], "Paths"],
) -> list[list[Part]]:
    """The outermost objects that the value shares with a variable, or two variables with each other.

    They come in groups, and no object lies inside one of a later group's. `parts_of` has the objects of
    each variable that count. The reader has the variables in `left_out` from one other pickle.
    """
    held = objects_of([value])
    owners = collections.defaultdict[int, list[Variable]](list)
    for variable, parts in parts_of.items():
        others = (held, *(it for other, it in parts_of.items() if other != variable))
        shared = {key: parts[key] for it in others for key in parts.keys() & it.keys()}
        for key in with_identity(shared) if shared else ():
            owners[key].append(variable)
    groups = collections.defaultdict[tuple[bool, tuple[Variable, ...]], set[int]](set)
    for key, variables in owners.items():
        if key in held or not all(it in left_out for it in variables):
            groups[key in held, tuple(variables)].add(key)
    found = []
    # An object has all the owners of any that contains it, so the innermost have the most.
    for is_held, sharers in sorted(
        groups, key=lambda it: (-it[0] - len(it[1]), it[0], [*map(name_of, it[1])])
    ):
        keys = groups[is_held, sharers]
        roots = [value] * is_held
        roots += (it for each in sharers if each not in left_out for it in contents_of(each, namespace))
        outermost = [it for key, it in objects_of(roots, keys).items() if key in keys]
        paths = {it: paths_in(it) for it in sharers}
        found.append([Part(it, [Place(of, paths[of].to(it)) for of in sharers], is_held) for it in outermost])
    return found


class _Array(NamedTuple):
    key: int
    start: int
    end: int
    strides: tuple[int, ...] | None
    """`None` if its copy may be laid out differently."""

    def step_to(self, view: Any) -> tuple[int, Step] | None:
        start, end = bounds_of(view)
        if self.strides is None or start < self.start or self.end < end:
            return None
        layout = view.shape, view.dtype, view.ctypes.data - self.start, view.strides
        return self.key, ("view", (self.strides, self.end - self.start, layout, view.flags.writeable))


_OVERLAP: Step = "view", None
"""It leads to no part, since the value's array lies only partly inside the variable's."""


def is_a_view(path: Path | None) -> bool:
    return bool(path) and path[-1][0] == "view"  # type: ignore[index]


class Paths:
    """The shortest path to each part of one variable. It searches only as far as it must, and only once."""

    def __init__(self, root: object) -> None:
        self._root, self._waiting = id(root), collections.deque([root])
        self._last_steps: dict[int, tuple[int, Step]] = {}
        self._arrays: dict[int, list[_Array]] = {}
        """By the memory under them."""

    def to(self, part: Any) -> Path | None:
        key, steps = id(part), list[Step]()
        while key != self._root and key not in self._last_steps and self._waiting:
            self._enter(self._waiting.popleft())
        if key != self._root and key not in self._last_steps and (arrays := self.overlapping(part)):
            key, step = next((it for each in arrays if (it := each.step_to(part))), (self._root, _OVERLAP))
            steps.append(step)
        while key != self._root:
            if key not in self._last_steps:
                return None
            key, step = self._last_steps[key]
            steps.append(step)
        return tuple(reversed(steps))

    def overlapping(self, view: object) -> "list[_Array]":
        """The variable's arrays whose bounds overlap those of this one."""
        if not arrays_among({0: view}):
            return []
        start, end = bounds_of(view)
        return [
            it for it in self.finish()._arrays.get(Memory(view).key, ()) if it.start < end and start < it.end
        ]

    def _enter(self, holder: Any) -> None:
        if type(holder).__name__ == "ndarray":
            strides = holder.strides if holder.flags.forc and not holder.dtype.hasobject else None
            self._arrays.setdefault(Memory(holder).key, []).append(
                _Array(id(holder), *bounds_of(holder), strides)
            )
        for step, part in _steps_from(holder):
            if type(part) not in reach.ATOMS and id(part) not in self._last_steps and id(part) != self._root:
                self._last_steps[id(part)] = id(holder), step
                self._waiting += () if issubclass(type(part), type) else (part,)

    def finish(self) -> "Paths":
        """From now on it keeps none of the variable's objects alive, and any thread may use it."""
        while self._waiting:
            self._enter(self._waiting.popleft())
        return self


def _steps_from(part: Any) -> Iterator[tuple[Step, object]]:
    kind = type(part)
    if kind is FunctionType:
        yield from ((("kept", at), it) for at, it in enumerate(reach.kept_by(part)))
        return
    if issubclass(kind, dict):
        for at, (key, item) in enumerate(list(dict.items(part))):
            yield ("item", key) if type(key) in (bytes, int, str) else ("value at", at), item
            yield ("key at", at), key
    elif issubclass(kind, list | tuple | collections.deque):
        yield from ((("item at", at), it) for at, it in enumerate(_items_of(part)))
    if issubclass(kind, type) or reach.OpenClasses()[kind]:
        yield from ((("attribute", name), it) for name, it in _attributes_of(part).items())


def _items_of(sequence: Any) -> Iterator[object]:
    """A subclass's own `__iter__` is not run."""
    return next(it for it in (list, tuple, collections.deque) if isinstance(sequence, it)).__iter__(sequence)


def _attributes_of(part: Any) -> dict[str, object]:
    if issubclass(kind := type(part), type):
        return {name: it for name, it in vars(part).copy().items() if name[:2] != "__"}
    found = dict(object.__getattribute__(part, "__dict__")) if kind.__dictoffset__ else {}
    for cls in filter(reach.is_jobs, kind.__mro__):
        for name, slot in vars(cls).copy().items():
            if type(slot) is MemberDescriptorType:
                try:
                    found[name] = slot.__get__(part)
                except AttributeError:  # The slot is empty.
                    continue
    return found


# The reader's side


def follow(part: Any, path: Path) -> object:
    """`ABSENT` if the path leads nowhere."""
    for kind, key in path:
        if kind == "attribute":
            part = _attributes_of(part).get(key, ABSENT)
        elif kind == "view":
            part = ABSENT if key is None else _view_of(part, *key)
        elif kind == "item" and isinstance(part, dict):
            part = dict.get(part, key, ABSENT)
        elif kind == "item at" and type(part) in (list, tuple):
            part = part[key] if key < len(part) else ABSENT
        else:
            part = next(
                itertools.islice(_in_order(kind, part), key, None) if kind != "item" else iter(()), ABSENT
            )
    return part


def _view_of(array: Any, strides: object, size: int, layout: tuple[Any, ...], is_writable: bool) -> object:
    if not arrays_among({0: array}) or (array.strides, array.nbytes) != (strides, size):
        return ABSENT
    shape, dtype, offset, view_strides = layout
    view = type(array)(shape, dtype, array, offset, view_strides)
    view.flags.writeable &= is_writable
    return view


def _in_order(kind: str, part: Any) -> Iterable[object]:
    if kind == "kept":
        return reach.kept_by(part) if type(part) is FunctionType else ()
    if kind == "item at":
        return _items_of(part) if isinstance(part, list | tuple | collections.deque) else ()
    return (dict.keys if kind == "key at" else dict.values)(part) if isinstance(part, dict) else ()
