"""The `__init_subclass__` and metaclass of a script's class, while a process makes its copy of that class.

They ran when the original was defined, and what they did travels with the class and the globals. A second run
would list the class twice in a registry, and would see neither its attributes nor its keywords. But what they
did to a library does not travel. Such a hook runs again, and its changes to the script's state are undone.
"""

import abc
import contextlib
import itertools
import operator
import re
import threading
from collections.abc import Callable, Container, Iterable, Iterator
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

from cloudpickle import cloudpickle

from tenure._interpreter.bytecode import steps_of

_REGISTERING = re.compile("register|^add_|^copyreg$")
_FIRST_ENTRIES = 100
_WITHOUT_STATE = {FunctionType, bool, classmethod, float, int, staticmethod, str, type(None)}


class Origins(NamedTuple):
    copies: Container[type]
    is_of_the_job: Callable[[str], bool]

    def is_library_code(self, value: object) -> bool:
        if type(value) not in (FunctionType, ModuleType) and not isinstance(value, type):
            return False
        home = str(value.__name__ if type(value) is ModuleType else value.__module__)
        return home != "__main__" and not self.is_of_the_job(home)

    def is_registry(self, value: object) -> bool:
        return self.is_library_code(value) or (isinstance(value, abc.ABCMeta) and value not in self.copies)


class _Skipped:
    """Stands in for a hook. Other threads still get it, since they may be defining classes of their own."""

    def __init__(self, holder: type, name: str) -> None:
        self._holder, self._name, self._thread = holder, name, threading.get_ident()
        self._hook = vars(holder)[name]

    def __get__(self, instance: object, owner: type) -> Any:
        if threading.get_ident() == self._thread:
            return getattr(super(self._holder, owner if instance is None else instance), self._name)
        return self._hook.__get__(instance, owner) if hasattr(self._hook, "__get__") else self._hook


class _Repeated(_Skipped):
    """The class is still empty, so the hook may fail. One that runs on a guess must not stop the load."""

    def __get__(self, instance: object, owner: type) -> Any:
        hook = self._hook.__get__(instance, owner)
        return _quiet(hook) if threading.get_ident() == self._thread else hook


def _quiet(hook: Callable[..., object]) -> Callable[..., None]:
    def call(*args: object, **kwargs: object) -> None:
        with contextlib.suppress(Exception):
            hook(*args, **kwargs)

    return call


def holders_of(metaclass: type, bases: tuple[object, ...]) -> list[tuple[type, str]]:
    """The classes that may have a hook for a new class, each with that hook's name."""
    hooks = [(it, "__init_subclass__") for base in bases if isinstance(base, type) for it in base.__mro__]
    hooks += ((it, name) for it in metaclass.__mro__ for name in ("__new__", "__init__"))
    return list(dict.fromkeys(hooks))


@contextlib.contextmanager
def for_a_copy(holders: list[tuple[type, str]], origins: Origins, is_late: bool = False) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for holder, name in holders:
            if holder in origins.copies and name in vars(holder):
                stack.enter_context(_replaced(holder, name, origins, is_late))
        yield


def run_late(holder: type, name: str, cls: type, origins: Origins) -> None:
    """The class was made before its base had the hook, as when the hook's own registry leads to it."""
    holders = [it for it in holders_of(type(cls), cls.__bases__) if it[1] == name and name in vars(it[0])]
    others = {it.__module__ for it, _ in holders if it not in origins.copies}
    if others <= {"abc", "builtins", "typing"}:  # Any other has run already, and `super()` would repeat it.
        with for_a_copy(holders, origins, is_late=True), contextlib.ExitStack() as stack:
            _save_tables(vars(cls).values(), stack)
            if type(hook := vars(holder).get(name)) is _Repeated and name == "__init__":
                hook.__get__(cls, type(cls))(cls.__name__, cls.__bases__, {})
            elif type(hook) is _Repeated:
                hook.__get__(None, cls)()


@contextlib.contextmanager
def _replaced(holder: type, name: str, origins: Origins, is_late: bool) -> Iterator[None]:
    """A hook that plainly uses a library runs, and may raise. Others run only if that can be undone."""
    hook, helpers = vars(holder)[name], list[FunctionType]()
    function = getattr(hook, "__func__", hook)
    ways = _registers(function, holder, origins, helpers) if type(function) is FunctionType else set()
    with contextlib.ExitStack() as stack:
        stack.callback(type.__setattr__, holder, name, hook)
        if not is_late and ("by name" in ways or _uses_only_libraries(function, origins)):
            _save_variables(holder, helpers, stack)
        elif (
            ways
            and name != "__new__"
            and all(_is_restored(it, holder, origins) for it in _save_variables(holder, helpers, stack))
        ):
            type.__setattr__(holder, name, _Repeated(holder, name))
        else:
            type.__setattr__(holder, name, _Skipped(holder, name))
        yield


def _save_variables(holder: type, functions: list[FunctionType], stack: contextlib.ExitStack) -> list[Any]:
    values: list[Any] = []
    for function in functions:
        namespace = function.__globals__
        names = namespace.keys() & cloudpickle._extract_code_globals(function.__code__)
        values += (variables := {name: namespace[name] for name in names}).values()
        if namespace.get("__name__") == "__main__":
            stack.callback(namespace.update, variables)
        with contextlib.suppress(ValueError):  # A cell is empty.
            values += (it.cell_contents for it in function.__closure__ or ())
        for name in vars(holder).keys() & function.__code__.co_names:
            if type(value := vars(holder)[name]) is int:
                stack.callback(type.__setattr__, holder, name, value)
            values.append(value)
    _save_tables(values, stack)
    return values


def _is_restored(value: Any, holder: type, origins: Origins) -> bool:
    """Not a counter, a dict of lists or an object of the script's, which would get the class twice."""
    if type(value) in (dict, list, set, tuple):
        entries = value.values() if type(value) is dict else value
        return all(type(it) in _WITHOUT_STATE or isinstance(it, type) for it in entries)
    return type(value) in _WITHOUT_STATE or value is holder or origins.is_registry(value)


def _save_tables(values: Iterable[Any], stack: contextlib.ExitStack) -> None:
    for value in values:
        if type(value) in (list, dict, set):
            stack.callback(_refill, value, value.copy())


def _refill(table: Any, entries: Any) -> None:
    is_replaced = type(table) is dict and any(map(operator.is_not, table.values(), entries.values()))
    if is_replaced or len(table) != len(entries):
        table.clear()
        table.extend(entries) if type(table) is list else table.update(entries)


def _uses_only_libraries(hook: object, origins: Origins) -> bool:
    if type(hook) is not FunctionType:
        return False
    names = hook.__globals__.keys() & cloudpickle._extract_code_globals(hook.__code__)
    return bool(names) and all(origins.is_library_code(hook.__globals__[it]) for it in names)


def _registers(function: FunctionType, holder: type, origins: Origins, seen: list[FunctionType]) -> set[str]:
    """The ways in which it or a helper does, as in `numbers.Number.register(cls)`."""
    seen.append(function)
    value: Any = None
    found = set[str]()
    is_foreign = is_named = has_import = has_foreign_locals = False
    last, first = ["", ""], function.__code__.co_varnames[: min(function.__code__.co_argcount, 1)]
    for step in steps_of(function.__code__):
        is_attribute = step.opname in ("LOAD_ATTR", "LOAD_METHOD")
        if step.opname == "LOAD_GLOBAL":
            is_foreign = origins.is_library_code(value := function.__globals__.get(step.argval))
            is_named = True
        elif is_attribute:
            is_foreign = is_foreign or origins.is_registry(value)
            value = vars(value if type(value) is ModuleType else holder).get(step.argval)
            value = value.__func__ if isinstance(value, classmethod | staticmethod) else value
        else:
            if step.opname == "STORE_SUBSCR" and last == ["foreign", "LOAD_FAST"]:  # `lib.TABLE[cls] =`
                found.add("by a variable")
            is_named = has_import = has_import or step.opname == "IMPORT_NAME"
            has_foreign_locals |= has_import
            has_foreign_locals |= step.opname == "STORE_FAST" and origins.is_registry(value)
            is_local = step.opname == "LOAD_FAST" and step.argval not in first
            value, is_foreign = None, has_foreign_locals and is_local
        has_foreign_locals |= any(map(origins.is_registry, _entries_of(value)))
        last = [last[1], "foreign" if is_foreign and is_attribute else step.opname]
        if is_foreign and _REGISTERING.search(str(step.argval)):
            found.add("by name" if is_named else "by a variable")
        if type(value) is FunctionType and not origins.is_library_code(value) and value not in seen:
            found |= set() if is_foreign else _registers(value, holder, origins, seen)
    return found


def _entries_of(value: Any) -> Iterator[object]:
    parts = (
        [*value, *value.values()]
        if type(value) is dict
        else value
        if type(value) in (list, tuple, set)
        else ()
    )
    return itertools.islice(parts, _FIRST_ENTRIES)
