"""Loaders: functions that read a variable of a module and assign to it, as `if CURVE is None: ...` does.

What one has written travels all together or not at all. Otherwise a flag might say that an empty table is
loaded, or a worker might fill the driver's table a second time.
"""

import io
import logging
import os
import sys
from collections.abc import Iterator
from types import FunctionType, ModuleType
from typing import NamedTuple

from tenure import _sources
from tenure._modules import records
from tenure._reach import Reach, Variable, has_identity, uses_in

_OF_THE_PROCESS = {"gethostname", "getpid", "mkdtemp", "mkstemp"}
_OPENING = {"O_RDONLY", "O_RDWR", "O_WRONLY"}
_UNIQUE = {"token_hex", "uuid1", "uuid4"}


class Loader(NamedTuple):
    written: set[Variable]
    given: set[Variable]
    """Other objects that it mentions, which it may have changed in a way that its code does not show."""
    is_for_one_process: bool


def among(reach: Reach, changed: set[Variable]) -> Iterator[Loader]:
    """Those that may have made any of these changes."""
    by_name: dict[str, list[FunctionType]] = {}
    for function in reach.functions.values():
        by_name.setdefault(function.__name__, []).append(function)
    names = {it.path[-1] for it in changed}
    for function in reach.functions.values():
        if names.isdisjoint(function.__code__.co_names):
            continue
        uses, calls = uses_in(function.__code__), _calls_of(function, by_name)
        of_classes = _attributes_written(function, changed)
        assigned = _globals_of(function, uses.assigned).union(*(_assigned_by(it, function) for it in calls))
        marks = {it for it in _globals_of(function, uses.searched & uses.filled) if type(it.read()) is set}
        if changed.isdisjoint(marks | of_classes | assigned & _globals_of(function, uses.read)):
            continue
        written = of_classes | assigned | _globals_of(function, uses.filled) | _filled_by(calls, changed)
        given = {it for it in _globals_of(function, uses.read) - written if _may_be_filled(it.read())}
        counters = _globals_of(function, uses.counted)
        values = [it.read() for it in (written | given) & changed - counters - marks]
        yield Loader(written, given, _is_for_one_process(function, values))


def is_set_by_the_script(variable: Variable) -> bool:
    """Directly, or through a function of the module that only assigns to it. Then it is no mere cache."""
    setters = (
        name
        for name, it in vars(sys.modules[variable.module]).copy().items()
        if type(it) is FunctionType and it.__code__.co_argcount
        if variable.path[0] in uses_in(it.__code__).assigned - uses_in(it.__code__).read
    )
    getters = _sources.getters_of(variable.path[0], records[variable.module])
    return _sources.script_sets(variable, getters) or any(map(_sources.script_calls, setters))


def _is_for_one_process(function: FunctionType, values: list[object]) -> bool:
    """A flag alone stands for an effect elsewhere, which the worker's own loader must have too.

    The same goes for the set in `if name not in DONE: DONE.add(name)`.
    A counter is each process's own too, or every call would need a new worker. So is a temporary path.
    And so is a unique prefix beside a counter, or all workers would make the same names from them.
    """
    uses, names = uses_in(function.__code__), set(function.__code__.co_names)
    makes_names = names & _UNIQUE and uses.counted and uses.read & uses.assigned - uses.counted
    keeps_descriptor = names & _OPENING and not names & {"close", "fdopen"}
    if not (names & _OF_THE_PROCESS or makes_names or keeps_descriptor):
        return all(type(it) is bool for it in values)
    return all(issubclass(type(it), int | str | os.PathLike) or _is_a(it, "uuid", "UUID") for it in values)


def _is_a(value: object, module: str, name: str) -> bool:
    """It imports nothing."""
    return issubclass(type(value), getattr(sys.modules.get(module), name, ()))


def _globals_of(function: FunctionType, names: set[str]) -> set[Variable]:
    namespace = function.__globals__
    return {Variable(namespace["__name__"], (name,)) for name in names if name in namespace}


def _attributes_written(function: FunctionType, changed: set[Variable]) -> set[Variable]:
    """Those of its own class, if it is a class method."""
    code = function.__code__
    if code.co_varnames[:1] != ("cls",):
        return set()
    module, path = function.__globals__["__name__"], code.co_qualname.split(".")[:-1]
    uses = uses_in(code)
    named = changed & {Variable(module, (*path, name)) for name in uses.attributes}
    written = {it for it in named if _may_have_set(function, it)}
    return written if any(it.path[-1] in uses.attributes_read for it in written) else set()


def _calls_of(function: FunctionType, by_name: dict[str, list[FunctionType]]) -> list[FunctionType]:
    """Itself and all that it may call, judged by their names."""
    found, waiting = [function], by_name.copy()
    for each in found:
        found += (it for name in each.__code__.co_names for it in waiting.pop(name, ()))
    return found


def _assigned_by(step: FunctionType, caller: FunctionType) -> set[Variable]:
    """For `if not IS_READY: set_up()`: the caller reads the variable first, and gives no arguments."""
    names = caller.__code__.co_names
    if step.__name__ not in names or step.__code__.co_argcount > len(step.__defaults__ or ()):
        return set()
    assigned = uses_in(step.__code__).assigned
    if assigned.isdisjoint(names[: names.index(step.__name__)]):
        return set()
    return {it for it in _globals_of(step, assigned) if _may_have_set(step, it)}


def _may_have_set(function: FunctionType, variable: Variable) -> bool:
    """A flag must have the value that is written in its code."""
    return type(value := variable.read()) is not bool or any(
        it is value for it in function.__code__.co_consts
    )


def _filled_by(functions: list[FunctionType], changed: set[Variable]) -> set[Variable]:
    objects, attributes = set[int](), set[str]()
    for each in functions:
        uses = uses_in(each.__code__)
        objects.update(id(it.read()) for it in _globals_of(each, uses.filled))
        attributes |= uses.attributes
    tables = (it for it in changed if len(it.path) == 1 and _may_be_filled(it.read()))
    return {it for it in tables if id(it.read()) in objects or it.path[0] in attributes}


def _may_be_filled(value: object) -> bool:
    is_code = callable(value) or issubclass(type(value), ModuleType)
    is_lock = type(value).__module__ == "_thread"
    return has_identity(value) and not (is_code or is_lock or is_output_or_input(value))


def is_output_or_input(value: object) -> bool:
    """A logger can be pickled, but loses its handlers. An open text file is refused.

    A temporary directory is on the caller's machine.
    """
    if _is_a(value, "tempfile", "TemporaryDirectory"):
        return True
    each = list(value.values()) if type(value) is dict and value else [value]
    return all(issubclass(type(it), logging.Logger | logging.LoggerAdapter | io.TextIOWrapper) for it in each)
