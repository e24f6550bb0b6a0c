"""The globals of a module's function that is pickled by value: a closure, or a task of an installed package.

In a worker it gets its module's own namespace, which the functions beside it use too. The globals that it
mentions travel with it all the same. If one differs from what importing the module gave, the caller has
changed it, and it stands in for the worker's while the function runs.

A script's function has a copy of its globals. An object that it took from a module of the job's gives way to
the equal one that the module has in the worker, if the job's tasks can reach that module's code.
"""

import builtins
import contextlib
import enum
import importlib
import inspect
import os
import sys
from collections import OrderedDict, defaultdict, deque
from collections.abc import Callable, Container
from types import BuiltinFunctionType, FunctionType, ModuleType
from typing import Any, NamedTuple

from cloudpickle import cloudpickle

from tenure import _classes
from tenure._bytecode import steps_of
from tenure._code import local
from tenure._reach import Variable, has_identity

Namespace = dict[str, Any]

HOME = "__tenure_home__"
"""In a copy of a module's globals, the name of that module."""

_MISSING = object()

_TABLES = {list, dict, set, defaultdict, deque, OrderedDict}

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
    if str(name).partition(".")[0] == "tenure" or not data_names(function) or _has_loaded_table(function):
        return None
    if any(map(is_remote, namespace.copy().values())):
        return name
    # The worker imports the module anyway if the function mentions anything else of it.
    mentioned = (namespace.get(each) for each in cloudpickle._extract_code_globals(function.__code__))
    is_imported = any(isinstance(each, FunctionType | type) and each.__module__ == name for each in mentioned)
    return name if is_imported and local.is_local(str(namespace.get("__file__"))) else None


def is_of_the_script(function: FunctionType) -> bool:
    return function.__globals__.get("__name__") == "__main__"


def data_names(function: FunctionType) -> list[str]:
    """The globals that it mentions, other than code."""
    namespace = function.__globals__
    return [
        name
        for name in cloudpickle._extract_code_globals(function.__code__)
        if (not is_code(namespace[name]) if name in namespace else name not in vars(builtins))
    ]


def _has_loaded_table(function: FunctionType) -> bool:
    """Whether a loader has filled a table that it mentions, and set a flag that would not travel with it.

    In the worker that loader would fill the table a second time, so it must not get this one.
    """
    namespace, names = function.__globals__.copy(), set(data_names(function))
    tables = {name for name in names if type(namespace.get(name)) in _TABLES and namespace[name]}
    flags = {name for name, value in namespace.items() if value is True} - names
    return any(
        step.opname == "STORE_GLOBAL" and step.argval in flags
        for each in (namespace.values() if tables and flags else ())
        if type(each) is FunctionType and not tables.isdisjoint(each.__code__.co_names)
        for step in steps_of(each.__code__)
    )


def objects_of_modules(among: Container[int]) -> dict[int, list[Variable]]:
    """Where the job's modules hold the objects that have these ids. The module that made one comes first."""
    found: dict[int, list[Variable]] = {}
    for module in _classes.modules_of_the_job():
        for path, value in variables_of(module):
            if id(value) in among and not _is_constant(value) and not is_code(value):
                found.setdefault(id(value), []).append(Variable(module.__name__, path))
    return found


def variables_of(module: ModuleType) -> list[tuple[tuple[str, ...], Any]]:
    """By their paths, its own and then those of its classes, as `Kind.SWAP` is."""
    found: list[tuple[tuple[str, ...], Any]] = [((), module)]
    for path, holder in found:
        is_own = issubclass(type(holder), type) and holder.__module__ == module.__name__
        if not path or (is_own and holder.__qualname__ == ".".join(path) and not _is_enum(holder)):
            entries = dict(vars(holder)).items()
            found += (((*path, name), it) for name, it in entries if name[:2] != "__" and name != "_abc_impl")
    return found[1:]


def _is_enum(cls: type) -> bool:
    return issubclass(type(cls), enum.EnumType)


def _is_constant(value: object) -> bool:
    """Whether any equal object would do as well."""
    return value is None or type(value).__hash__ not in (None, object.__hash__)


def is_code(value: object) -> bool:
    return issubclass(type(value), ModuleType | FunctionType | BuiltinFunctionType | type) or is_remote(value)


def is_remote(value: object) -> bool:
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
        for name in data_names(function):
            _fingerprint_as_imported(function.__globals__, name)


def _fingerprint_as_imported(namespace: Namespace, name: str) -> object:
    key = namespace["__name__"], name
    if key not in _as_imported:
        _as_imported[key] = fingerprint_of(namespace[name]) if name in namespace else None
    return _as_imported[key]


def fingerprint_of(value: object) -> object:
    from tenure._digests import fingerprint  # That module needs this one.

    with contextlib.suppress(Exception):
        return fingerprint(value)
    return None


class _Move(NamedTuple):
    """The folders from which the caller and this worker import a module.

    A path that was made from the caller's `__file__` leads nowhere on this machine, or into an old checkout.
    """

    callers: str
    here: str

    @classmethod
    def between(cls, callers_file: str, file: str, module: str) -> "_Move | None":
        if not callers_file or not file or callers_file == file:
            return None
        depth = module.count(".") + file.endswith("/__init__.py") + 1
        return cls(callers_file.rsplit("/", depth)[0], file.rsplit("/", depth)[0])

    def apply(self, values: Namespace) -> None:
        """Also looks into dicts, since settings are often kept in one."""
        for table in (values, *(value for value in values.values() if type(value) is dict)):
            for key, value in table.items():
                is_path = type(value) is str or type(value).__name__ == "PosixPath"
                if is_path and (path := self._moved(str(value))) is not None:
                    table[key] = type(value)(path)

    def _moved(self, path: str) -> str | None:
        """`None` unless it leads to something that was sent. Only `working_dir` sends the folder itself."""
        if not f"{path}/".startswith(f"{self.callers}/"):
            return None
        moved = self.here + path.removeprefix(self.callers)
        is_sent = os.path.normpath(moved) != self.here or self.here == os.getcwd()
        return moved if is_sent and os.path.exists(moved) else None


class Overlay:
    """The globals of one module that a loaded function has for itself."""

    def __init__(self, namespace: Namespace, callers_file: str, is_from_a_task: bool) -> None:
        self.namespace = namespace
        self._is_from_a_task = is_from_a_task
        self._move = _Move.between(callers_file, namespace.get("__file__") or "", namespace["__name__"])
        self.own: Namespace = {}
        self.functions: list[FunctionType] = []
        self._covered: Namespace | None = None
        self._is_private = False
        self._sizes: dict[str, int] = {}

    def drop_unchanged(self) -> None:
        """The worker's own values are used if they can be, since other modules may refer to them."""
        if self._move is not None:
            self._move.apply(self.own)
        unchanged = [name for name, value in self.own.items() if self._is_unchanged(name, value)]
        objects = [name for name in unchanged if has_identity(self.own[name])]
        originals = {id(self.own[name]): self.namespace[name] for name in objects}
        for function in self.functions:
            _replace_in(function, originals)
        for name in unchanged:
            del self.own[name]
        self.functions.clear()
        # What a task assigns may follow from the caller's values, as a flag does that says a table is loaded.
        # A constant of the driver's is the same for all the functions of a worker.
        own = [value for value in self.own.values() if not is_remote(value)]
        self._is_private = bool(own) and (self._is_from_a_task or not all(map(_is_constant, own)))

    def _is_unchanged(self, name: str, value: object) -> bool:
        current = self.namespace.get(name, _MISSING)
        if current is _MISSING or is_remote(value):  # The copy is pickled afresh, with the caller's values.
            return False
        if value is current and has_identity(value):
            return True
        if is_code(value):
            return _is_equal(value, fingerprint_of(current))
        if type(value) is type(current) and not _classes.is_of_the_job(self.namespace["__name__"]):
            from tenure._pickling import is_generator  # That module needs this one.

            if is_generator(value):  # With copies, all workers would draw the same numbers.
                return True
        return _is_equal(value, _fingerprint_as_imported(self.namespace, name))

    def apply(self) -> None:
        names = self.namespace if self._is_private else self.own.keys() & self.namespace.keys()
        self._covered = {name: self.namespace[name] for name in list(names)}
        self.namespace.update(self.own)
        if self._is_private:
            self._sizes = _sizes_of_tables(self.namespace)

    def lift(self) -> None:
        covered, self._covered = self._covered, None
        if covered is None:  # The task was interrupted before it began.
            return
        is_private = self._is_private and not self._has_filled_only_shared_tables(covered)
        for name in list(self.namespace if is_private else self.own):
            value, before = self.namespace.get(name, _MISSING), covered.get(name, _MISSING)
            is_new_import = name not in self.own and isinstance(value, ModuleType)
            if value is before or value is _MISSING or is_new_import:
                continue
            self.own[name] = value
            if before is _MISSING:
                del self.namespace[name]
        self.namespace.update({name: covered[name] for name in self.own if name in covered})

    def _has_filled_only_shared_tables(self, covered: Namespace) -> bool:
        """Then the flag that says so must be shared too, or the next function would fill them again."""
        sizes = _sizes_of_tables(self.namespace)
        filled = [name for name, size in self._sizes.items() if sizes.get(name, size) != size]
        is_shared = any(self.namespace[name] is covered.get(name) for name in filled)
        return is_shared and self.own.keys().isdisjoint(filled)


def _sizes_of_tables(namespace: Namespace) -> dict[str, int]:
    return {name: len(it) for name, it in namespace.copy().items() if type(it) in _TABLES}


def _is_equal(value: object, fingerprint: object) -> bool:
    return fingerprint is not None and fingerprint_of(value) == fingerprint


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


def make_function(home: str, is_from_a_task: bool, code: Any, copy: Namespace, *rest: Any) -> Any:
    if loading is not None and HOME not in copy:
        try:
            namespace = vars(importlib.import_module(home))
        except (Exception, SystemExit):  # Then no code here shares the globals, so a copy will do.
            copy[HOME] = home
        else:
            loading.setdefault(id(namespace), Overlay(namespace, copy.get("__file__") or "", is_from_a_task))
            return cloudpickle._make_function(code, namespace, *rest)
    return cloudpickle._make_function(code, copy, *rest)


def set_function_state(function: FunctionType, state: Any) -> None:
    if loading is not None and (overlay := loading.get(id(function.__globals__))) is not None:
        slots = state[1]
        overlay.own.update(slots["__globals__"])
        overlay.functions.append(function)
        slots["__globals__"] = {}
    cloudpickle._function_setstate(function, state)


def file_of(module: str) -> str:
    return str(vars(sys.modules[module]).get("__file__") or "")


def move_paths(values: Namespace, callers_file: str, module: str) -> None:
    """The paths that the caller made from the module's `__file__` are to lead to this worker's copy."""
    if (move := _Move.between(callers_file, file_of(module), module)) is not None:
        move.apply(values)


def are_equal(one: object, other: object) -> bool:
    return _is_equal(one, fingerprint_of(other))


def forget_imports() -> None:
    """The globals as they are now count as what the imports gave."""
    _as_imported.clear()


def unite(copy: object, variable: Variable, is_unused_generator: bool) -> object:
    """The module's own object, if the script's copy equals it as this worker first saw it.

    An unseeded generator never does, and with its copies all workers would draw the same numbers.
    """
    with contextlib.suppress(Exception, SystemExit):  # If the import fails, no code here shares the object.
        importlib.import_module(variable.module)
        if (key := (variable.module, ".".join(variable.path))) not in _as_imported:
            _as_imported[key] = fingerprint_of(variable.read()) if variable.exists() else None
        if variable.exists() and (is_unused_generator or _is_equal(copy, _as_imported[key])):
            return variable.read()
    return copy


of_the_running_task: Namespace = {}
"""Its copy of the script's globals."""


class Borrowing(dict[str, Any]):
    """The globals of a script's function that a module holds. It reads those that the running task has too.

    Otherwise it would miss a rate that the task sets, or keep a cache that the task clears.
    """

    def __init__(self, sent: Namespace | None = None) -> None:
        self._sent: Namespace = {}
        self.update(sent or {})

    def update(self, sent: Namespace) -> None:  # type: ignore[override]
        super().update(sent)
        self._sent.update(sent)

    def __getitem__(self, name: str) -> Any:
        own = super().__getitem__(name)
        is_data = own is self._sent.get(name) and not is_code(own)
        return of_the_running_task.get(name, own) if is_data else own

    def __reduce__(self) -> tuple[Any, ...]:
        return Borrowing, (dict(self),)


of_the_script: list[FunctionType] = []
"""The script's functions among all that the task's function is being loaded with."""


def set_state_of_copy(function: FunctionType, state: Any) -> None:
    cloudpickle._function_setstate(function, state)
    if loading is not None:
        of_the_script.append(function)
