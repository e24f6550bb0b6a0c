"""A function that the program has put in the place of one of its modules', under the same name.

A mock with `autospec` is one, and so is the script's wrapper with `functools.wraps`. Its pickle is only that
name, which in a worker stands for the module's own function. So among the changes it travels by value.
"""

import contextlib
import functools
import importlib
import inspect
import sys
from types import FunctionType
from typing import Any

from cloudpickle import cloudpickle

from tenure import _modules
from tenure._wrappers import Cached


def module_of(code: Any) -> Any:
    """A mock's function has none, and is pickled by the name of the module that holds it."""
    if code.__module__ is None and type(code) is FunctionType:
        return (found := cloudpickle._lookup_module_and_qualname(code)) and found[0].__name__
    return code.__module__


def is_patch(value: Any) -> bool:
    """A mere cache around the module's own function is none."""
    found = cloudpickle._lookup_module_and_qualname(value) if _modules.is_function(value) else None
    record = found and _modules.records.get(found[0].__name__)
    if not found or not record or record.functions is None or "__" in found[1]:
        return False
    if (reference := record.functions.get(tuple(found[1].split(".")))) is None:
        return value.__module__ is None
    inner, own = value, reference()
    while type(inner) is Cached and inner is not own:
        inner = inner.__wrapped__
    return inner is not own and (inner is value or hasattr(inner, "__wrapped__")) and _is_scripts(inner, own)


def _is_scripts(function: Any, own: object) -> bool:
    """A module may install its wrapper in a worker too, which would then have it twice."""

    def is_foreign(it: Any) -> bool:
        return type(it) is FunctionType and it.__globals__.get("__name__", "__main__") != "__main__"

    try:
        last = inspect.unwrap(function, stop=lambda it: it is own or is_foreign(it))
    except ValueError:  # It was installed twice, and so wraps itself.
        return True
    return last is own or not is_foreign(last)


def is_spy(mock: Any) -> bool:
    """Whether it only calls the function that it stands for."""
    function: Any = getattr(mock, "side_effect", None)
    return reduce_original(function) is not None and function.__name__ == mock.__name__


def reduce_original(value: Any) -> Any:
    """A patch calls the worker's own function, since a copy would not share its module's variables.

    One that the program has put back needs this too, as its name may stand for an earlier patch in a worker.
    """
    if not _modules.is_function(value) or (record := _modules.records.get(value.__module__)) is None:
        return None
    with contextlib.suppress(AttributeError, KeyError):
        path = tuple(value.__qualname__.split("."))
        if (record.functions or {})[path]() is value:
            now: object = functools.reduce(getattr, path, sys.modules[value.__module__])
            if path in record.changes if now is value else is_patch(now):
                return original, (value.__module__, path)
    return None


def original(name: str, path: _modules.Path) -> object:
    """An import may have patched it here too."""
    module, record = importlib.import_module(name), _modules.records.get(name)
    reference = record and (record.functions or {}).get(path)
    return (reference and reference()) or functools.reduce(getattr, path, module)


def reduce_mock(value: Any) -> Any:
    """One with a spec claims another class, and a record of a call answers to any attribute."""
    if getattr(type(value), "__module__", "") != "unittest.mock":
        return None
    mock = sys.modules["unittest.mock"]
    if type(value) is mock._Call:
        return tuple.__new__, (mock._Call, tuple(value)), vars(value), None, None, _set_attributes
    if issubclass(type(value), mock.NonCallableMock):
        return object.__new__, (type(value),), vars(value), None, None, _set_attributes
    return None


def _set_attributes(value: object, attributes: dict[str, object]) -> None:
    vars(value).update(attributes)
