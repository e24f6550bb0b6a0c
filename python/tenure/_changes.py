"""Which of the driver's changes to its modules, such as `config.RATE = 0.05`, travel with its functions.

A variable travels if the driver has changed it since the import, and the code that the job has sent can reach
it by name. So a driver's own counters, results and connections stay where they are.

**Tasks with different changes never share a worker.** Otherwise what a module has worked out and cached in a
base run would be there in the stressed one.
"""

import contextlib
import dis
import enum
import functools
import gc
import sys
import threading
import warnings
from collections import deque
from collections.abc import Callable, Iterator
from types import CodeType, FunctionType, ModuleType, NoneType
from typing import Any, NamedTuple
from weakref import WeakValueDictionary

from tenure import _classes, _modules
from tenure._native import ObjectRef, checksum
from tenure._watch import Watch

_MOST_PARTS = 1000
"""How far into one value the search for code goes."""
_LARGEST_LOADED_BYTES = 16 << 20
"""A larger value is left to the worker, if the task's own code would load it."""
_MANY_VERSIONS = 100
_DEFAULTS = ("__defaults__", "__kwdefaults__")
_LOOKUPS = {"__dict__", "getattr", "globals", "vars"}
_GENERATORS = {"Generator", "Random", "RandomState"}


class Variable(NamedTuple):
    module: str
    path: tuple[str, ...]
    """A global, or the way from one to an attribute."""

    def holder(self) -> Any:
        return functools.reduce(getattr, self.path[:-1], sys.modules[self.module])

    def read(self) -> object:
        holder, name = self.holder(), self.path[-1]
        return getattr(holder, name) if type(holder) is FunctionType else vars(holder).get(name)


class Changes(NamedTuple):
    group: int
    """The workers that have them. It is the same for equal changes."""
    data: bytes
    """A pickle of each variable, with its module's file and its value."""
    handles: list[ObjectRef[Any]]


current: Changes | None = None
"""A driver's, as of its last call. A worker's are those of its group, and its tasks' children get them."""

Measure = Callable[[object], tuple[int, object]]
"""Pickles a value, and returns its size and its checksum."""
Freeze = Callable[[object], tuple[bytes, list[ObjectRef[Any]]]]


class Reach:
    """What a driver's code can reach in its modules. It only grows, and errs towards more."""

    def __init__(self, measure: Measure, freeze: Freeze) -> None:
        self._measure, self._freeze = measure, freeze
        self._versions = 0
        self._lock = threading.RLock()
        self._names: set[str] = set()
        """Of modules and of variables."""
        self._whole_modules: set[str] = set()
        """Those whose variables may be looked up by a name that is not in the code."""
        self._classes: WeakValueDictionary[int, type] = WeakValueDictionary()
        self._explored = 0
        """How many names there were when the rest was worked out."""
        self._variables: dict[Variable, None] = {}
        self._functions: dict[int, FunctionType] = {}
        self._checksums: dict[Variable, object] = {}
        self._watch: Watch | None = None

    def note(self, code: Any, is_by_value: bool) -> None:
        """A module, a class or a function has been pickled."""
        if issubclass(type(code), type) and _is_users(code.__module__):
            self._classes[id(code)] = code
        if issubclass(type(code), ModuleType):
            self._names.update(filter(_is_users, [object.__getattribute__(code, "__dict__").get("__name__")]))
        elif not is_by_value:
            if _classes.is_of_the_job(module := str(code.__module__)):
                self._names.update((module, code.__qualname__.partition(".")[0]))
        elif type(code) is FunctionType:
            self._note_names(code)

    def subclasses(self) -> list[type]:
        """Those that `__subclasses__` would find, if any code calls it. Nothing else may refer to them."""
        found = list(self._classes.values()) if "__subclasses__" in self._names else []
        count = len(found)
        for cls in found:
            found += type.__subclasses__(cls)
        return found[count:]

    def is_explored(self) -> bool:
        return len(self._names) == self._explored

    def update(self, is_thorough: bool = False) -> None:
        """Sets `current`. Only a thorough update sees changes inside large values."""
        if not is_thorough and self.is_explored() and not (self._watch and self._watch.has_changed()):
            return
        with self._lock:
            count = None
            while count != len(self._names):  # Pickling a changed value may add names.
                count = len(self._names)
                if count != self._explored or (self._watch and self._watch.has_changed()):
                    self._explore()
                if (checksums := self._changed()) != self._checksums:
                    self._publish(checksums)
            self._explored = count

    def _publish(self, checksums: dict[Variable, object]) -> None:
        global current
        values = [(it, vars(sys.modules[it.module]).get("__file__") or "", it.read()) for it in checksums]
        group = int(checksum(repr(checksums).encode())[:16], 16)
        current = Changes(group, *self._freeze(values)) if values else None
        before, self._checksums = self._checksums, checksums
        self._versions += 1
        if self._versions == _MANY_VERSIONS:
            module, path = min(it for it in before | checksums if before.get(it) != checksums.get(it))
            warnings.warn(
                f"This driver keeps changing {'.'.join([module, *path])}, which its tasks' code mentions. "
                "Each new value needs new workers, which is slow. Pass it as an argument instead.",
                stacklevel=1,
            )

    def _note_names(self, function: FunctionType) -> None:
        names, namespace = _names_in(function.__code__), function.__globals__
        self._names |= names
        self._names.add(str(namespace.get("__name__")))
        if not _LOOKUPS.isdisjoint(names):
            modules = [it.__name__ for it in map(namespace.get, names) if type(it) is ModuleType]
            self._whole_modules.update(
                modules, [namespace["__name__"]] if names & {"globals", "modules"} else []
            )

    def _explore(self) -> None:
        self._variables, self._functions = {}, {}
        modules = [name for name in _modules.names() if _classes.is_importable(sys.modules.get(name))]
        visited: dict[int, object] = {}
        while new := [it for it in self._named_in(modules) if it not in self._variables]:
            self._variables |= dict.fromkeys(new)
            for variable in new:
                self._find_code(variable.read(), visited)
        watch = Watch()
        watch.add_length(sys.modules)
        for module in filter(self.is_reached, modules):
            watch.add_length(vars(sys.modules[module]))
        for variable in list(self._variables):
            value = variable.read()
            watch.add_variables(vars(variable.holder()), variable.path)
            is_class = issubclass(type(value), type) and not issubclass(type(value), enum.EnumType)
            if is_class and value.__module__ == variable.module:
                watch.add_class(value)  # type: ignore[arg-type]
                names = (name for name in list(vars(value)) if name[:2] != "__" and name != "_abc_impl")
                self._variables |= {Variable(variable.module, (*variable.path, it)): None for it in names}
        watch.start()
        self._watch = watch

    def is_reached(self, module: str) -> bool:
        return module in self._names or module.rpartition(".")[2] in self._names

    def _named_in(self, modules: list[str]) -> Iterator[Variable]:
        defaults = {id(it) for each in self._functions.values() for it in _defaults(each) if has_identity(it)}
        for module in modules if defaults else ():
            names = {name for name, it in vars(sys.modules[module]).copy().items() if id(it) in defaults}
            self._names.update(names, [module] if names else [])
        for module in filter(self.is_reached, modules):
            names = set(vars(sys.modules[module]))
            for name in sorted(names if module in self._whole_modules else names & self._names):
                if name[:2] != "__":
                    yield Variable(module, (name,))

    def _find_code(self, value: object, visited: dict[int, object]) -> None:
        waiting, room = deque[Any]([value]), _MOST_PARTS
        while waiting:
            if id(part := waiting.popleft()) in visited:
                continue
            visited[id(part)] = part
            if issubclass(kind := type(part), ModuleType):
                self.note(part, False)
            elif kind is FunctionType:
                if _is_users(part.__globals__.get("__name__")):
                    self._functions[id(part)] = part
                    self._note_names(part)
                waiting += part.__closure__, part.__defaults__, part.__kwdefaults__, vars(part)
            elif issubclass(kind, type):
                if _is_users(part.__module__):
                    self.note(part, False)
                    waiting += *list(vars(part).values()), *part.__bases__
            elif room > 0 and (kind not in (dict, list, set, tuple) or len(part) <= _MOST_PARTS):
                parts = [it for it in gc.get_referents(part) if gc.is_tracked(it)]
                waiting += kind, *parts
                room -= len(parts)

    def _changed(self) -> dict[Variable, object]:
        changed = {it for it in self._variables if it.module in sys.modules and _modules.is_changed(*it)}
        if not changed:
            return {}
        measure = functools.cache(self._measure_variable)
        left = set[Variable]()
        for loaded in self._loaded_together(changed):
            # A flag alone stands for an effect elsewhere, which the worker's own loader must have too.
            is_flag = all(type(it.read()) is bool for it in loaded & changed)
            sizes = (float("inf") if (found := measure(it)) is None else found[0] for it in loaded)
            (left if is_flag or sum(sizes) > _LARGEST_LOADED_BYTES else changed).update(loaded)
        changed -= left
        changed.update(
            self._defaults_among({id(it) for it in map(Variable.read, changed) if has_identity(it)})
        )
        return {it: found[1] for it in sorted(changed) if (found := measure(it)) is not None}

    def _measure_variable(self, variable: Variable) -> tuple[int, object] | None:
        """`None` for what is left to the worker, such as a connection."""
        # With a copy of the driver's generator, all workers would draw the same numbers.
        if type(value := variable.read()).__name__ not in _GENERATORS and not _is_as_defined(variable, value):
            with contextlib.suppress(Exception):
                return self._measure(value)
        return None

    def _loaded_together(self, changed: set[Variable]) -> Iterator[set[Variable]]:
        """The globals of each loader that has run here: a function that reads one, and assigns to it.

        All of them travel or none does. Otherwise a flag might say that an empty table is loaded.
        """
        globals_changed = {(it.module, *it.path) for it in changed}
        for function in self._functions.values():
            module, names = function.__globals__["__name__"], function.__code__.co_names
            if any((module, name) in globals_changed for name in names):
                read, assigned = _globals_of(function.__code__)
                if any((module, name) in globals_changed for name in read & assigned):
                    names = tuple((read | assigned) & function.__globals__.keys())
                    yield {Variable(module, (it,)) for it in names if not _is_code(function.__globals__[it])}

    def _defaults_among(self, objects: set[int]) -> Iterator[Variable]:
        """After `def price(curve=CURVE)`, the default must go on being the object that the global is."""
        for function in self._functions.values():
            for name in () if objects.isdisjoint(map(id, _defaults(function))) else _DEFAULTS:
                variable = Variable(function.__module__, (*function.__qualname__.split("."), name))
                with contextlib.suppress(AttributeError, KeyError):
                    if variable.module != "__main__" and variable.holder() is function:
                        yield variable


reach: Reach | None = None
"""Only a driver has one."""


def has_identity(value: object) -> bool:
    """Equal numbers and strings may be one object by chance."""
    return not issubclass(type(value), int | float | str | bytes | tuple | NoneType)


def _defaults(function: FunctionType) -> list[object]:
    return [*(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values()]


def _is_users(module: object) -> bool:
    return module == "__main__" or (isinstance(module, str) and _classes.is_of_the_job(module))


def _is_as_defined(variable: Variable, value: Any) -> bool:
    """Whether it is code under its own name, which the worker's import makes too."""
    if type(value).__module__ == "tenure._remote" or type(value) in (classmethod, property, staticmethod):
        return len(variable.path) > 1 or getattr(value, "__name__", None) == variable.path[0]
    is_code = issubclass(type(value), FunctionType | type)
    return is_code and (value.__module__, value.__qualname__) == (variable.module, ".".join(variable.path))


def _is_code(value: object) -> bool:
    return callable(value) or issubclass(type(value), ModuleType)


@functools.lru_cache(maxsize=4096)
def _names_in(code: CodeType) -> frozenset[str]:
    """Its globals, attributes and imports, and the strings that it may give to `getattr`."""
    inner = (_names_in(each) for each in code.co_consts if type(each) is CodeType)
    strings = (each for each in code.co_consts if type(each) is str and len(each) < 100)
    return frozenset(code.co_names).union(strings, *inner)


@functools.lru_cache(maxsize=4096)
def _globals_of(code: CodeType) -> tuple[set[str], set[str]]:
    """Those that it reads, and those that it assigns to."""
    steps = list(dis.get_instructions(code))
    read = {step.argval for step in steps if step.opname == "LOAD_GLOBAL"}
    return read, {step.argval for step in steps if step.opname == "STORE_GLOBAL"}
