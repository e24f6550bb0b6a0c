"""Pickles that refer to what a job's module has, so that the reader gets its own module's and not a copy."""

import importlib
import io
import pickle
import sys
from types import BuiltinFunctionType, CodeType, FunctionType, ModuleType
from typing import Any

from cloudpickle import cloudpickle

from tenure._inspection import declarations, history, modules, reach
from tenure._inspection.digests import scope
from tenure._inspection.modules import ABSENT, Place
from tenure._interpreter import lazy_annotations, singletons
from tenure._values import wrappers

_MOST_SPARE_BYTES = 8 << 10

_homes: dict[int, Place] | None = None
"""By an object's `id`, the variable through which a worker finds its own. It is made on first use."""


def reduce(obj: Any) -> Any:
    """For a job's module, and for its closures, lambdas and decorated tasks. `None` for anything else."""
    if type(obj) is history.Watched:
        return obj.__reduce__()
    if type(obj) is not FunctionType or (home := module_of(obj)) is None:
        return None
    if cloudpickle._should_pickle_by_reference(obj) or wrappers.is_wrapper(obj):
        return None
    if (place := place_of_decorated(obj)) is not None:
        return _decorated, (*place, _spare_copy(obj))
    return reduce_with_module(obj, home)


def reduce_with_module(obj: FunctionType, home: str) -> Any:
    """The function is copied, and its globals are those of the reader's `home`."""
    state, slots = cloudpickle._function_getstate(lazy_annotations.readable(obj))
    slots["__globals__"] = {}
    cells = obj.__closure__ and tuple(cloudpickle._make_empty_cell() for _ in obj.__closure__)
    arguments = obj.__code__, home, obj.__name__, cells
    return _function, arguments, (state, slots), None, None, cloudpickle._function_setstate


def module_of(function: FunctionType) -> str | None:
    """The job's module whose globals it has. A reader gives it the globals of its own import of that."""
    name = function.__globals__.get("__name__")
    if not isinstance(name, str) or not modules.is_job(name):
        return None
    module = sys.modules[name]
    return name if modules.namespace_of(module) is function.__globals__ and modules.is_ready(module) else None


def place_of_decorated(function: FunctionType) -> Place | None:
    """Where `remote` has taken the function's name, so that pickle cannot find it there."""
    place = str(function.__module__), function.__qualname__
    if not modules.is_job(place[0]) or not modules.is_ready(sys.modules[place[0]]):
        return None
    found = modules.read(place)
    return place if _is_remote(found) and found._function.function is function else None


def _function(code: CodeType, module: str, name: str, closure: Any) -> FunctionType:
    return FunctionType(code, vars(importlib.import_module(module)), name, None, closure)


class SmallFile(io.BytesIO):
    def write(self, data: Any) -> int:
        if self.tell() + memoryview(data).nbytes > _MOST_SPARE_BYTES:
            raise OverflowError
        return super().write(data)


def _spare_copy(function: FunctionType) -> bytes | None:
    """For a worker that cannot import the module, as when that needs a package which only the driver has."""
    from tenure._values import pickling  # That module needs this one.

    pickler = pickling._PicklerWithoutGenerators(file := SmallFile(), protocol=5)
    pickler.refers_to_modules = False
    try:
        return None if pickling.dump(pickler, function) else file.getvalue()
    except Exception:
        return None


def _decorated(module: str, path: str, spare_copy: bytes | None) -> object:
    try:
        found = value_at(module, path)
    except (Exception, SystemExit):
        if spare_copy is None or module in sys.modules:
            raise
        return pickle.loads(spare_copy)
    return found._function.function if _is_remote(found) else found


def _is_remote(value: object) -> bool:
    return scope.module_of(type(value)) in reach.REMOTE_MODULES


def is_definition(value: object) -> bool:
    kinds = ModuleType, FunctionType, BuiltinFunctionType, type, property, classmethod, staticmethod
    return issubclass(type(value), kinds) or type(value) is reach.Cached or _is_remote(value)


def has_identity(value: object) -> bool:
    """False if any equal object would do as well, or if a pickle of it gives the reader's own anyway."""
    if value is None or is_definition(value):
        return False
    hash_ = modules.special_method(type(value), "__hash__")
    if hash_ is not None and hash_ is not vars(object)["__hash__"]:
        return False
    return scope.module_of(type(value)) not in ("__future__", "logging", "typing") and not singletons.reduce(
        value
    )


def forget_places() -> None:
    global _homes
    _homes = None


def homes() -> dict[int, Place]:
    """Of the variables that have an object, the one that has had it the longest.

    One that a module's code has bound since its import counts only if it is sent. Any other is either refused
    or local, and the copy of its object is right without that module.
    """
    global _homes
    if (found := _homes) is None:
        ranked = [
            ((declarations.is_local(f"{name}.{path}"), time), id(it), (name, path))
            for name, module in modules.job_modules().items()
            for path, it in modules.variables_of(module)
            if has_identity(it) and (time := _since((name, path), it)) is not None
        ]
        ranked.sort(key=lambda it: it[0])
        found = _homes = {key: place for _, key, place in reversed(ranked)}
    return found


def _since(place: Place, value: object) -> tuple[int, bool] | None:
    name = ".".join(place)
    if declarations.is_local(place[0]) and declarations.is_local(name):  # As in Ray, its objects are copied.
        return None
    is_sent = not declarations.in_force.send.isdisjoint(modules.prefixes(name))
    return history.since(place, value) or ((history.LAST, True) if is_sent else None)


def place_of(obj: object, name: str | None = None) -> Place | None:
    """The variable of a job's module that has this very object, as of the latest snapshot.

    Nothing proves that a worker's local variable has the same thing, as a cache of the last curve shows. So
    a local one counts only if its import made the object, and `name` shows that it was imported from there.
    """
    if (place := homes().get(id(obj))) is None or modules.read(place) is not obj:
        return None
    if not declarations.is_local(".".join(place)):
        return place
    return place if name == place[1] and history.is_as_imported(place, obj) else None


def value_at(module: str, path: str) -> Any:
    importlib.import_module(module)
    if (value := modules.read((module, path))) is ABSENT:
        raise AttributeError(f"The caller has {module}.{path}, and this process does not.")
    return value
