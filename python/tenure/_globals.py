"""The globals of a module's function that is pickled by value, as one is if `remote` has decorated it.

In a worker it gets its module's own namespace, which the functions beside it use too. The globals that it
mentions travel with it all the same. If one differs from what importing the module gave, the caller has
changed it, and it stands in for the worker's while the function runs.
"""

import builtins
import contextlib
import importlib
import inspect
import sys
from collections.abc import Callable
from types import BuiltinFunctionType, FunctionType, ModuleType
from typing import Any

from cloudpickle import cloudpickle

from tenure import _classes
from tenure._code import local

Namespace = dict[str, Any]

HOME = "__tenure_home__"
"""In a copy of a module's globals, the name of that module."""

_MISSING = object()

_as_imported: dict[tuple[str, str], object] = {}
"""The fingerprints of this worker's globals, by module and name, from before its tasks changed them."""

_decorated: list[FunctionType] = []
"""The functions that imports have made remote, and whose globals are yet to be noted there."""


# Sending


def home_of(function: object) -> str | None:
    """The module whose namespace the function is to have, or `None` if a copy of its globals will do."""
    if not isinstance(function, FunctionType):
        return None
    namespace = function.__globals__
    if HOME in namespace:
        return str(namespace[HOME])
    name = namespace.get("__name__")
    module = sys.modules.get(name) if isinstance(name, str) else None
    if getattr(module, "__dict__", None) is not namespace or not _classes.is_importable(module):
        return None
    if str(name).partition(".")[0] == "tenure" or not _data_names(function):
        return None
    if any(map(_is_remote, namespace.copy().values())):
        return name
    # The worker imports the module anyway if the function mentions anything else of it.
    mentioned = (namespace.get(each) for each in cloudpickle._extract_code_globals(function.__code__))
    is_imported = any(isinstance(each, FunctionType | type) and each.__module__ == name for each in mentioned)
    return name if is_imported and local.is_local(str(namespace.get("__file__"))) else None


def _data_names(function: FunctionType) -> list[str]:
    """The globals that it mentions, other than code."""
    namespace = function.__globals__
    return [
        name
        for name in cloudpickle._extract_code_globals(function.__code__)
        if (not _is_code(namespace[name]) if name in namespace else name not in vars(builtins))
    ]


def _is_code(value: object) -> bool:
    return issubclass(type(value), ModuleType | FunctionType | BuiltinFunctionType | type) or _is_remote(
        value
    )


def _is_remote(value: object) -> bool:
    return type(value).__module__ == "tenure._remote"


# Loading


def note_decorated(function: Callable[..., object]) -> None:
    if _classes.running is not None and isinstance(function, FunctionType):
        for each in (function, inspect.unwrap(function)):
            if getattr(getattr(each, "__globals__", {}).get("__spec__"), "_initializing", False):
                _decorated.append(each)


def note_imports() -> None:
    """To be called as soon as imports have ended."""
    while _decorated:
        function = _decorated.pop()
        for name in _data_names(function):
            _fingerprint_as_imported(function.__globals__, name)


def _fingerprint_as_imported(namespace: Namespace, name: str) -> object:
    key = namespace["__name__"], name
    if key not in _as_imported:
        _as_imported[key] = _fingerprint(namespace[name]) if name in namespace else None
    return _as_imported[key]


def _fingerprint(value: object) -> object:
    from tenure._digests import fingerprint  # That module needs this one.

    with contextlib.suppress(Exception):
        return fingerprint(value)
    return None


class Overlay:
    """The globals of one module that a loaded function has for itself."""

    def __init__(self, namespace: Namespace) -> None:
        self.namespace = namespace
        self.own: Namespace = {}
        self.functions: list[FunctionType] = []
        self._covered: Namespace | None = None
        self._is_private = False

    def drop_unchanged(self) -> None:
        """The worker's own values are used if they can be, since other modules may refer to them."""
        unchanged = [name for name, value in self.own.items() if self._is_unchanged(name, value)]
        originals = {id(self.own[name]): self.namespace[name] for name in unchanged if self._is_object(name)}
        for function in self.functions:
            _replace_in(function, originals)
        for name in unchanged:
            del self.own[name]
        self.functions.clear()
        # What a task assigns may follow from the caller's values, as a flag does that says a table is loaded.
        self._is_private = not all(map(_is_remote, self.own.values()))

    def _is_unchanged(self, name: str, value: object) -> bool:
        current = self.namespace.get(name, _MISSING)
        if current is _MISSING or _is_remote(value):  # The copy is pickled afresh, with the caller's values.
            return False
        if _is_code(value):
            return value is current or _is_equal(value, _fingerprint(current))
        return _is_equal(value, _fingerprint_as_imported(self.namespace, name))

    def _is_object(self, name: str) -> bool:
        """Equal numbers and strings may be one object by chance."""
        return not isinstance(self.own[name], int | float | str | bytes | tuple | None)

    def apply(self) -> None:
        names = self.namespace if self._is_private else self.own.keys() & self.namespace.keys()
        self._covered = {name: self.namespace[name] for name in list(names)}
        self.namespace.update(self.own)

    def lift(self) -> None:
        covered, self._covered = self._covered, None
        if covered is None:  # The task was interrupted before it began.
            return
        for name in list(self.namespace if self._is_private else self.own):
            value, before = self.namespace.get(name, _MISSING), covered.get(name, _MISSING)
            is_new_import = name not in self.own and isinstance(value, ModuleType)
            if value is before or value is _MISSING or is_new_import:
                continue
            self.own[name] = value
            if before is _MISSING:
                del self.namespace[name]
        self.namespace.update({name: covered[name] for name in self.own if name in covered})


def _is_equal(value: object, fingerprint: object) -> bool:
    return fingerprint is not None and _fingerprint(value) == fingerprint


def _replace_in(function: FunctionType, originals: dict[int, object]) -> None:
    """A default argument or a closure that was the same object as a global stays so."""
    if function.__defaults__:
        function.__defaults__ = tuple(originals.get(id(value), value) for value in function.__defaults__)
    for name, value in (keywords := function.__kwdefaults__ or {}).items():
        keywords[name] = originals.get(id(value), value)
    for cell in function.__closure__ or ():
        with contextlib.suppress(ValueError):  # It is empty.
            cell.cell_contents = originals.get(id(cell.cell_contents), cell.cell_contents)


loading: dict[int, Overlay] | None = None
"""While a task's function is loaded, its overlays by the `id` of their namespaces."""


def make_function(home: str, code: Any, copy: Namespace, *rest: Any) -> Any:
    if loading is not None and HOME not in copy:
        try:
            namespace = vars(importlib.import_module(home))
        except (Exception, SystemExit):  # Then no code here shares the globals, so a copy will do.
            copy[HOME] = home
        else:
            loading.setdefault(id(namespace), Overlay(namespace))
            return cloudpickle._make_function(code, namespace, *rest)
    return cloudpickle._make_function(code, copy, *rest)


def set_function_state(function: FunctionType, state: Any) -> None:
    if loading is not None and (overlay := loading.get(id(function.__globals__))) is not None:
        slots = state[1]
        overlay.own.update(slots["__globals__"])
        overlay.functions.append(function)
        slots["__globals__"] = {}
    cloudpickle._function_setstate(function, state)
