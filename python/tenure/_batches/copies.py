"""Keeps the items of a part apart, as they would be if each were a task of its own.

Native code tells from reference counts whether anything else can change a value (`value/sharing.rs`). If it
can, the value is copied through the reducers that would send it to another process.
"""

import datetime
import enum
import io
import pickle
import sys
from collections.abc import Callable, Iterator
from types import FunctionType, ModuleType
from typing import Any

from tenure._batches.parts import Failure
from tenure._inspection import reach
from tenure._native import Drain, Sharing, pickle_built_in, unpickle
from tenure._script_globals import scripts, shared_parts
from tenure._values import pickling, private_memory, set_orders, slices, stand_ins
from tenure._values.stand_ins import Loads
from tenure._values.watch import _has_hooks, _shows_its_parts


class Kind(enum.IntEnum):
    CONSTANT, FROZEN, OPEN, ARRAY, OPAQUE = range(5)


def sharing(keeps_variables: bool = False) -> Sharing:
    """It remembers what each class is like, so it must not outlast a call or a task.

    With `keeps_variables`, a copy still holds the parts of the script's variables that its original does.
    """
    copier = Copier()
    copier.keeps_variables = keeps_variables
    return Sharing(_kind_of, lambda value: copier.load(copier.dump(value)))


def do_values_hold_variables() -> bool:
    return scripts.current is not None and bool(scripts.current.joined)


def keeping_variables(items: list[Any], span: range) -> Iterator[object]:
    """Yields items that are private, but for the parts of the script's variables that they hold."""
    own, taken = sharing(keeps_variables=True), list[object]()
    for at in span:
        own.run_for(0, taken.append, [(Drain(items, at, at + 1), True)], [], None)
        yield taken.pop()


def would_reorder(value: object) -> bool:
    """A pickle inserts a set's members in their present order, which may move those that collide."""
    return any(map(set_orders.would_be_reordered, set_orders.sets_in(value)))


def keeping_orders(items: list[Any], span: range, load: Callable[[], list[Any]]) -> Iterator[object]:
    """Yields private items. One that a copy would reorder is taken from the stored items instead."""
    copier, taken, at = Copier(), list[object](), 0
    own = Sharing(_kind_of, lambda it: load()[at] if would_reorder(it) else copier.load(copier.dump(it)))
    for at in span:
        own.run_for(0, taken.append, [(Drain(items, at, at + 1), True)], [], None)
        yield taken.pop()


def writable(value: Any) -> Any:
    """The value itself, or a copy if it has a view of the store."""
    if "numpy" not in sys.modules or pickle_built_in(value) is not None:
        return value
    if not (copier := Copier()).dump(value)[1]:
        return value
    copier.wants_private_memory = True
    return copier.load(copier.dump(value))


def _kind_of(cls: type) -> Kind:
    if reach.is_constant(cls) or cls in (Failure, datetime.datetime, datetime.time) or _is_kept(cls):
        return Kind.CONSTANT
    if cls is getattr(sys.modules.get("numpy"), "ndarray", None):
        return Kind.ARRAY
    if cls not in (frozenset, list, set) and (not _shows_its_parts(cls) or _has_hooks(cls)):
        return Kind.OPAQUE
    return Kind.FROZEN if issubclass(cls, frozenset | tuple) and not cls.__dictoffset__ else Kind.OPEN


def _is_kept(cls: type) -> bool:
    """Whether a process has one of each instance, however many pickles bring it."""
    return cls is object or issubclass(cls, type | ModuleType | enum.Enum) or reach.is_remote(cls)


_kept_by_copier: dict[int, dict[int, object]] = {}


def _kept(copier: int, key: int) -> object:
    return _kept_by_copier[copier][key]


class _Kept:
    def __init__(self, value: object) -> None:
        self.value = value


class Copier(pickling.ValuePickler):
    """Its pickles are for itself to load. A copy has the same classes and globals as its original."""

    skips_new = parts_frames = True
    keeps_variables = False

    def __init__(self) -> None:
        self._file, self._kept, self._views = io.BytesIO(), dict[int, object](), (views := list[memoryview]())

        def is_copied(buffer: pickle.PickleBuffer) -> bool:
            if is_stored := private_memory.is_view_of_the_store((view := buffer.raw()).obj):
                views.append(view)
            return not is_stored

        super().__init__(self._file, protocol=5, buffer_callback=is_copied)

    def dump(self, value: object) -> pickling.Pickled:
        arrays = self.arrays = list[Any]()
        try:
            pickled = self._dump_once(value)
            if len(arrays) > 1 and (views := slices.among([value], arrays)):
                self.slices = views
                return self._dump_once(value)
            return pickled
        finally:
            self.arrays, self.slices = None, {}

    def _dump_once(self, value: object) -> pickling.Pickled:
        try:
            self.handles = {}
            set_orders.note(value)
            stand_ins.write(self, self._file, set_orders.steps_for(value), super().dump)
            if self.keeps_variables and (script := scripts.current) is not None and script.joined:
                self._keep_parts_of(script, value)
            super().dump(value)
            return self._file.getvalue(), self._views.copy(), list(self.handles)
        finally:
            self.forget_objects()
            self._views.clear()
            self._file.truncate(self._file.seek(0))

    def _keep_parts_of(self, script: scripts.Script, value: object) -> None:
        objects = shared_parts.objects_of([value], script.joined)
        parts = [it for key, it in objects.items() if key in script.joined]
        stand_ins.write(
            self,
            self._file,
            [(it, Loads(self._keep(it)[0], id(self), id(it))) for it in parts],
            dump=super().dump,
        )

    def load(self, pickled: pickling.Pickled) -> Any:
        _kept_by_copier[id(self)] = self._kept
        try:
            return unpickle(*pickled)
        finally:
            del _kept_by_copier[id(self)]

    def reducer_override(self, obj: Any) -> Any:
        if type(obj) is _Kept:
            return self._keep(obj.value)
        return self._keep(obj) if _is_kept(type(obj)) else super().reducer_override(obj)

    def _keep(self, obj: object) -> Any:
        self._kept[id(obj)] = obj
        if isinstance(obj, type):
            self.wants_private_memory |= private_memory.is_wanted_by(obj)
        return _kept, (id(self), id(obj))

    def reduce_function(self, function: FunctionType) -> Any:
        return NotImplemented if function in (_kept, set_orders.make) else super().reduce_function(function)

    def _dynamic_function_reduce(self, function: FunctionType) -> Any:
        """Its closure is copied, unless that is a part of the task's globals, which all the items have."""
        own = reach.objects_in(reach.kept_by(function))
        if scripts.current is not None and not own.keys().isdisjoint(scripts.current.joined):
            return self._keep(function)
        make, (code, _, *arguments), (attributes, slots), *rest = super()._dynamic_function_reduce(function)
        arguments = [_Kept(code), _Kept(function.__globals__), *arguments]
        return make, tuple(arguments), (attributes, slots | {"__globals__": {}}), *rest
