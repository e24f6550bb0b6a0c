"""A caller's changes to its modules, such as `config.RATE = 0.05`, travel with its functions.

A variable travels if it has changed since the import, and the code that the caller has sent can reach it. So
a driver's own counters, results and connections stay where they are.

**Tasks with different changes never share a worker.** Otherwise what a module has worked out and cached in a
base run would be there in the stressed one.
"""

import contextlib
import functools
import importlib
import sys
import threading
import warnings
import weakref
from collections.abc import Iterator
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

from tenure import _globals, _inheritance, _modules, _pickling, _reach
from tenure._native import ObjectRef, checksum, unpickle
from tenure._reach import Variable
from tenure._summaries import registry_of, summary_of
from tenure._watch import Watch

_LARGEST_LOADED_BYTES = 16 << 20
"""A larger value is left to the worker, if the task's own code would load it."""
_MANY_VERSIONS = 100
_DEEPEST_ENTRY = 4
_WATCH_LIFE_S = 5


class Changes(NamedTuple):
    group: int
    """The workers that have them. It is the same for equal changes."""
    layers: tuple[tuple[bytes, list[ObjectRef[Any]]], ...]
    """Pickled steps: the driver's, and then those of each task on the way down to this call."""


class _Assignment(NamedTuple):
    variable: Variable
    callers_file: str
    value: object
    is_in_place: bool


class _Entries(NamedTuple):
    """Part of a dict or an object. The worker keeps its own locks, connections and generators in it."""

    entries: dict[Any, object]


class _Deleted:
    pass


class _Unsent(NamedTuple):
    why: str


class _Packed(NamedTuple):
    value: object
    size: int
    checksum: object


inherited: Changes | None = None
"""Those of this worker's group."""


class Caller:
    """A driver, or one task."""

    def __init__(self, is_task: bool) -> None:
        self.reach = _reach.Reach()
        self.changes = inherited
        self._is_task = is_task
        self._lock = threading.RLock()
        self._explored = 0
        """How many names had been reached when `changes` was worked out."""
        self._watch = Watch()
        self._checksums: dict[Variable, object] = {}
        self._first_imports: list[str] = []
        self._versions = 0
        self._will_forget = False

    def is_explored(self) -> bool:
        return len(self.reach.names) == self._explored

    def update(self, is_thorough: bool = False) -> None:
        """Sets `changes`. Only a thorough update sees changes inside large values."""
        if not is_thorough and self.is_explored() and not self._watch.has_changed():
            return
        with self._lock:
            count = None
            while count != len(self.reach.names):  # Pickling a changed value may add names.
                if not self.is_explored() or self._watch.has_changed():
                    self._watch = self.reach.explore()
                count = len(self.reach.names)
                self._publish(self._changed())
            self._explored = count

    def _forget_soon(self) -> None:
        """The watch refers to the variables' values, and must not keep a dropped handle or view for long."""
        if not self._is_task and not self._will_forget:
            timer = threading.Timer(_WATCH_LIFE_S, _forget, [weakref.ref(self)])
            timer.name, timer.daemon = "tenure-watch", True
            with contextlib.suppress(RuntimeError):  # There is no thread to be had.
                timer.start()
                self._will_forget = True

    def forget(self) -> None:
        with self._lock:
            self._explored, self._watch = -1, Watch()
            self._will_forget = False

    def _publish(self, changed: dict[Variable, _Packed]) -> None:
        checksums = {variable: packed.checksum for variable, packed in changed.items()}
        imports = self._imported_before(changed)
        if (checksums, imports) == (self._checksums, self._first_imports):
            return
        steps = [
            _Assignment(it, _globals.file_of(it.module), packed.value, _is_original(it))
            for it, packed in changed.items()
        ]
        before = inherited or Changes(0, ())
        group = int(checksum(repr((before.group, checksums, imports)).encode())[:16], 16)
        layers = *before.layers, _pickling.freeze((imports, steps))
        self.changes = Changes(group, layers) if steps else inherited
        different = {it for it in self._checksums | checksums if self._checksums.get(it) != checksums.get(it)}
        self._checksums, self._first_imports = checksums, imports
        self._versions += bool(different)
        if different and self._versions == _MANY_VERSIONS:
            module, path = min(different)
            warnings.warn(
                f"This program keeps changing {'.'.join([module, *path])}, which its tasks' code mentions. "
                "Each new value needs new workers, which is slow. Pass it as an argument instead.",
                stacklevel=1,
            )

    def _imported_before(self, changed: dict[Variable, _Packed]) -> list[str]:
        """The modules that must not see the changes as they are imported, since here they did not."""
        records = _modules.records.copy()
        users = _inheritance._with_dependents({it.module for it in changed}, records) if changed else ()
        reached = (name for name in records if name in users and self.reach.is_reached(name))
        return [name for name in reached if not records[name].follows_a_change and records[name].marks]

    def _changed(self) -> dict[Variable, _Packed]:
        """In the order in which their modules' imports ended."""
        changed = {it for it in self.reach.variables if _is_changed(it, is_thorough=not self._is_task)}
        if not changed:
            return {}
        self._forget_soon()
        left = set[Variable]()
        for loaded, counted in list(self._loaded_together(changed)):
            # A flag alone stands for an effect elsewhere, which the worker's own loader must have too.
            # A counter is each process's own too, or every call would need a new worker.
            counters = {it for it in loaded if it.path[0] in counted and type(it.read()) in (int, float)}
            is_flag = all(type(it.read()) is bool for it in loaded & changed - counters)
            sizes = (_size_if_whole(it.read()) for it in loaded)
            is_left = self._is_task or is_flag or sum(sizes) > _LARGEST_LOADED_BYTES
            (left if is_left else changed).update(loaded)
        objects, attributes = self._caches()
        caches = (it for it in changed if id(it.read()) in objects or it.path[-1] in attributes)
        # The handles in a driver's own registry would be held for as long as the workers live.
        left.update(it for it in caches if self._is_task or _may_have_handles(it.read()))
        order = {name: index for index, name in enumerate(sys.modules.copy())}
        in_order = sorted(changed - left, key=lambda it: (order.get(it.module, 0), it))
        return {
            it: packed
            for it in in_order
            if (packed := _pack(it, not self._is_task, attributes if self._is_task else set())) is not None
        }

    def _loaded_together(self, changed: set[Variable]) -> Iterator[tuple[set[Variable], set[str]]]:
        """The globals of each loader that has run here: a function that reads one, and assigns to it.

        All of them travel or none does. Otherwise a flag might say that an empty table is loaded. Each
        set comes with the names that the function adds to.
        """
        for function in self.reach.functions.values():
            namespace, module = function.__globals__, function.__globals__["__name__"]
            if any((module, (name,)) in changed for name in function.__code__.co_names):
                read, assigned, *_, counted = _reach.uses_in(function.__code__)
                if any((module, (name,)) in changed for name in read & assigned):
                    names = (read | assigned) & namespace.keys()
                    data = {Variable(module, (name,)) for name in names if not _is_code(namespace[name])}
                    yield data, counted

    def _caches(self) -> tuple[set[int], set[str]]:
        """The objects and the attributes that the reached code writes to.

        They differ after every task, so a parent that passed them on would always need new workers.
        """
        objects, attributes = set[int](), set[str]()
        for function in self.reach.functions.values():
            namespace, uses = function.__globals__, _reach.uses_in(function.__code__)
            objects.update(id(namespace[name]) for name in uses.filled if name in namespace)
            if function.__name__ in self.reach.names and function.__name__[:2] != "__":
                attributes |= uses.attributes
        return objects, attributes


caller: Caller | None = None
"""A task has one from its first call on, if its worker has any of the job's modules."""


def _forget(reference: "weakref.ref[Caller]") -> None:
    if (known := reference()) is not None:
        known.forget()


def _may_have_handles(value: object) -> bool:
    with contextlib.suppress(Exception):
        return bool(_pickling.dump_value(value, _pickling.FunctionPickler)[2])
    return True


def set_caller(new: Caller | None) -> None:
    global caller
    caller, _pickling.reach = new, None if new is None else new.reach


def current() -> Changes | None:
    return inherited if caller is None else caller.changes


def _is_changed(variable: Variable, is_thorough: bool) -> bool:
    record = _modules.records.get(variable.module)
    if record is None or record.marks is None or not _modules.is_loaded(variable.module):
        return False
    if record.predates_tenure or record.follows_a_change or not _is_original(variable):
        return _modules.is_changed(*variable)
    summary = record.marks[variable.path].summary
    if variable.path in record.changes:
        return True
    return (is_thorough or summary.is_small) and summary_of(variable.read(), _modules.records) != summary


def _is_original(variable: Variable) -> bool:
    """Whether it is still the object that the import made."""
    record = _modules.records[variable.module]
    mark, change = (record.marks or {}).get(variable.path), record.changes.get(variable.path)
    return mark is not None and mark.id == id(variable.read()) and (change is None or change.is_in_place)


def _is_code(value: object) -> bool:
    return callable(value) or issubclass(type(value), ModuleType)


def _size_if_whole(value: object) -> float:
    packed = _pack_value(value)
    return float("inf") if packed is None else packed.size


def _pack(variable: Variable, may_refuse: bool, caches: set[str]) -> _Packed | None:
    """`None` for what is left to the worker.

    With a copy of a module's generator all workers would draw the same numbers. So one travels only inside an
    object that the caller has put there.
    """
    if not variable.exists():
        return _Packed(_Deleted(), 0, None)
    value = variable.read()
    if not _is_original(variable):
        return None if _pickling.is_generator(value) else _pack_new(variable, may_refuse)
    if registry := registry_of(value):  # Its default is the worker's own function.
        return _pack_value(_inheritance._Registry({it: registry[it] for it in registry if it is not object}))
    return None if _is_definition(value) else _pack_entries(value, _DEEPEST_ENTRY, caches)


def _pack_new(variable: Variable, may_refuse: bool) -> _Packed | None:
    try:
        return _Packed(variable.read(), *_pickling.measure(variable.read(), with_generators=True))
    except Exception as error:
        return _Packed(_Unsent(str(error)), 0, "unsent") if may_refuse else None


def _is_definition(value: object) -> bool:
    kinds = FunctionType, type, classmethod, functools.cached_property, property, staticmethod
    return issubclass(type(value), kinds) or type(value).__module__ == "tenure._remote"


def _pack_value(value: object) -> _Packed | None:
    with contextlib.suppress(Exception):
        return _Packed(value, *_pickling.measure(value, with_generators=False))
    return None


def _pack_entries(value: object, depth: int, caches: set[str]) -> _Packed | None:
    entries = None if _pickling.is_generator(value) else _inheritance._entries_of(value)
    left_out = caches & entries.keys() if entries and entries is not value else set()
    whole = None if left_out else _pack_value(value)
    if whole is not None or not depth or not entries:
        return whole
    keys = [key for key in list(entries) if type(key) in (str, int) and key not in left_out]
    each = {key: _pack_entries(entries[key], depth - 1, caches) for key in keys}
    packed = {key: it for key, it in each.items() if it is not None}
    values, checksums = ({key: it[field] for key, it in packed.items()} for field in (0, 2))
    return _Packed(_Entries(values), sum(it.size for it in packed.values()), checksums)


# The worker's side


def enter_group(group: int, layers: Any) -> None:
    """It comes first in a function's pickle. A worker serves one group, so only its first task has work."""
    global inherited
    if inherited is not None:
        return
    for data, handles in layers:
        imports, steps = unpickle(data, None, handles)
        for name in imports:
            _can_import(name)
        for step in steps:
            if _can_import(step.variable.module):
                _assign(step)
    inherited = Changes(group, layers)
    _globals.forget_imports()
    start_afresh()


def start_afresh() -> None:
    """This worker's modules count as unchanged from now on."""
    _modules.watch()
    for record in list(_modules.records.values()):
        record.changes.clear()
        record.predates_tenure = record.follows_a_change = False
    for name in list(_modules.records):
        _modules._note_end(name)


def _can_import(module: str) -> bool:
    """If it cannot be imported, no code here can read its variables either."""
    with contextlib.suppress(Exception, SystemExit):
        return bool(importlib.import_module(module))
    return False


def _assign(step: _Assignment) -> None:
    """The worker's own object is kept if it can be, since others may refer to it."""
    variable, value = step.variable, _globals.moved(step.value, step.callers_file, step.variable.module)
    own, is_present = variable.read(), variable.exists()
    if type(value) is _Deleted:
        if is_present:
            delattr(variable.holder(), variable.path[-1])
    elif type(value) is _Unsent:
        if own is not None:  # A module that connects on first use starts with `None`.
            name = ".".join([variable.module, *variable.path])
            setattr(variable.holder(), variable.path[-1], _inheritance._Unusable(name, value.why, "the task"))
    elif type(value) is _inheritance._Registry:
        for kind, implementation in value.items():
            own.register(kind, implementation)
    elif type(value) is _Entries:
        _assign_entries(own, value)
    elif is_present and _globals.are_equal(value, own):
        return
    elif not (step.is_in_place and _inheritance._refill(own, value)):
        setattr(variable.holder(), variable.path[-1], value)


def _assign_entries(own: object, sent: _Entries) -> None:
    if (entries := _inheritance._entries_of(own)) is not None:
        for key, value in sent.entries.items():
            if type(value) is _Entries:
                _assign_entries(entries.get(key), value)
            else:
                entries[key] = value
