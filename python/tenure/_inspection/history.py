"""When this process imported each of the job's modules, and what other code has assigned to them.

A worker uses this to repeat the imports in their order, each with the assignments that came before it.
It only chooses what to send. Whatever it gets wrong, the comparison that follows turns into an error.
"""

import contextlib
import importlib
import inspect
import sys
import threading
import traceback
from collections.abc import Iterator
from types import BuiltinFunctionType, FrameType, FunctionType, ModuleType, NoneType
from typing import Any, NamedTuple, Protocol

from cloudpickle import cloudpickle

from tenure._inspection import modules
from tenure._inspection.modules import ABSENT, Place
from tenure._inspection.reach import Cached

LAST = 1 << 62
"""A time after every import. Nobody knows when a value was changed in place, so no import sees the change."""

UNKNOWN: Any = object()
"""Stands for a value that was not kept, since that would have kept it from being freed."""

_OF_THE_IMPORT_SYSTEM = {
    "__class__",
    "__loader__",
    "__package__",
    "__path__",
    "__spec__",
    "__file__",
    "__cached__",
}
_SMALL_TYPES = {NoneType, bool, int, float, complex, str, FunctionType, BuiltinFunctionType}


class Assignment(NamedTuple):
    time: int
    value: object
    author: str | None
    """The job's module whose code made it, unless that was the script's or a library's."""


class Assigned(NamedTuple):
    original: object
    steps: list[Assignment]
    """The last one, and before it those that an import has seen."""


time = 0
"""How many of the job's imports have begun."""

version = 0
"""It grows with each assignment that changes what is sent."""

began: dict[str, int] = {}
assigned: dict[Place, Assigned] = {}

_as_imported: dict[str, dict[str, tuple[int, int]]] = {}
"""By module and path, the `id` of the object that an import or a set-up gave each variable, and the time."""


class Earlier(Protocol):
    """The variables as a repeated import is to see them, while other threads see their last values."""

    def read(self, place: Place) -> tuple[object, ...]:
        """It is empty if the module's own value is the right one."""

    def write(self, place: Place, value: object) -> bool:
        """Returns `False` if the module itself is to get the value."""


class _Thread(threading.local):
    earlier: Earlier | None = None
    is_repeated = False
    """Whether this thread runs code that workers run too, so that its assignments need not travel."""


_thread = _Thread()


@contextlib.contextmanager
def repeated() -> Iterator[None]:
    before = set_repeated(True)
    try:
        yield
    finally:
        set_repeated(before)


def set_repeated(is_repeated: bool) -> bool:
    before, _thread.is_repeated = _thread.is_repeated, is_repeated
    return before


def is_repeated() -> bool:
    return _thread.is_repeated


def earlier() -> Earlier | None:
    return _thread.earlier


def set_earlier(variables: Earlier | None) -> Earlier | None:
    before, _thread.earlier = _thread.earlier, variables
    return before


def note_start(name: str) -> None:
    global time
    began[name] = time = time + 1
    for place in [it for it in assigned.copy() if it[0] == name]:
        assigned.pop(place, None)


def note_end(name: str) -> None:
    module = sys.modules[name]
    _as_imported[name] = {path: (id(it), time) for path, it in modules.variables_of(module)}
    if type(module) is ModuleType:
        module.__class__ = Watched


def note_unseen(job: dict[str, ModuleType]) -> None:
    """For modules that were imported before tenure, were loaded by their paths, or have become the job's."""
    for name in job:
        if name not in began:
            note_start(name)
        if name not in _as_imported:
            note_end(name)


def note_task(function: object) -> None:
    """An installed module that defines a task is checked, since the task runs with that module's globals."""
    for each in function, inspect.unwrap(function):  # type: ignore[arg-type]
        spec: Any = getattr(each, "__globals__", {}).get("__spec__")
        if getattr(spec, "_initializing", False) and not modules.is_job(spec.name):
            modules.check_modules([spec.name])
            note_start(spec.name)


def is_as_imported(place: Place, value: object) -> bool:
    """Whether the variable seems to have what an import or a set-up gave it. An `id` can be used again."""
    return _as_imported.get(place[0], {}).get(place[1], (0, 0))[0] == id(value)


def since(place: Place, value: object) -> tuple[int, bool] | None:
    """When the variable got this object, or `None` if a module's code has put it there after its import."""
    if (known := assigned.get(place)) is not None and known.steps[-1].value is value:
        return known.steps[-1].time, True
    return (_as_imported[place[0]][place[1]][1], False) if is_as_imported(place, value) else None


@contextlib.contextmanager
def setting_up() -> Iterator[None]:
    """Workers repeat a set-up, so they will have their own of the objects that it makes."""

    def ids() -> dict[Place, int]:
        job = modules.job_modules().items()
        return {(name, path): id(it) for name, module in job for path, it in modules.variables_of(module)}

    before = ids()
    with repeated():
        yield
    for (name, path), key in ids().items() - before.items():
        if name in _as_imported and _as_imported[name].get(path, (0, 0))[0] != key:
            _as_imported[name][path] = key, time


class Watched(ModuleType):
    """The class of a job's module. Its own code writes to its namespace, so this sees only other code."""

    def __setattr__(self, name: str, value: object) -> None:
        if _thread.earlier and _thread.earlier.write((self.__name__, name), value):
            return
        before = vars(self).get(name, ABSENT)
        super().__setattr__(name, value)
        _note(self, name, before, value)

    def __delattr__(self, name: str) -> None:
        if _thread.earlier and _thread.earlier.write((self.__name__, name), ABSENT):
            return
        before = vars(self).get(name, ABSENT)
        super().__delattr__(name)
        _note(self, name, before, ABSENT)

    def __reduce__(self) -> Any:
        """Picklers know only the exact type of an ordinary module."""
        if cloudpickle._should_pickle_by_reference(self):
            return importlib.import_module, (self.__name__,)
        return cloudpickle._module_reduce(self)


Watched.__name__ = "module"  # Python's own errors show it.


def _note(module: ModuleType, name: str, before: object, value: object) -> None:
    place = module.__name__, name
    if name in _OF_THE_IMPORT_SYSTEM or value is sys.modules.get(".".join(place), UNKNOWN):
        return
    if _thread.is_repeated:
        forget(place)
        return
    known = assigned.get(place)
    if known is None or known.steps[-1].value is not before:
        known = Assigned(_kept(before), [])
    seen = [it._replace(value=_kept(it.value)) for it in known.steps if it.time < time]
    step = Assignment(time, value, _author(sys._getframe(2)))
    if value is known.original and not seen:  # As when `mock.patch` ends.
        forget(place)
    else:
        record(place, Assigned(known.original, [*seen, step]))


def _author(frame: FrameType) -> str | None:
    """The script counts only inside a cached function, which a task would run again with an empty cache."""
    name = frame.f_globals.get("__name__")
    if isinstance(name, str) and modules.is_job(name):
        return name
    frames = (it for it, _ in traceback.walk_stack(frame) if it.f_globals.get("__name__") == "__main__")
    return "__main__" if any(type(it.f_globals.get(it.f_code.co_name)) is Cached for it in frames) else None


def _kept(value: object) -> object:
    is_small = value is ABSENT or type(value) in _SMALL_TYPES or issubclass(type(value), type | ModuleType)
    return value if is_small else UNKNOWN


def record(place: Place, assignments: Assigned) -> None:
    global version
    assigned[place] = assignments
    version += 1


def forget(place: Place) -> None:
    global version
    version += assigned.pop(place, None) is not None


def forget_overwritten() -> None:
    """A module's own code may have rebound a variable since, which is a change that workers must repeat."""
    for place, known in assigned.copy().items():
        if modules.read(place) is not known.steps[-1].value:
            forget(place)
