"""Which of the script's variables the code in a function's results can mention.

A result can have any class, any inner function, and any function that is treated as data. It cannot have a
function that is only ever called, so the large tables that such helpers read need not be watched for it.
"""

import inspect
from collections.abc import Iterable
from types import CodeType, FunctionType
from typing import Any

from cloudpickle import cloudpickle

from tenure._inspection import reach
from tenure._interpreter.bytecode import globals_handed_on_by, with_inner
from tenure._script_globals import shared_parts
from tenure._script_globals.namespaces import Namespace
from tenure._script_globals.variables import Variable

_COMPREHENSIONS = {"<dictcomp>", "<genexpr>", "<listcomp>", "<setcomp>"}


def variables_of(
    task: Any, functions: Iterable[FunctionType], classes: Iterable[type], namespace: Namespace
) -> tuple[set[Variable], set[CodeType]]:
    """`functions` and `classes` are those in the task's pickle. Also returns the storable code."""
    own = {it for it in functions if it.__globals__ is namespace}
    called = _only_called(task, own, namespace)
    inner = {it for function in called for it in _inner_functions(function.__code__)}
    names = set[str]().union(*map(cloudpickle._extract_code_globals, inner))
    mentioned = set[str]().union(*(cloudpickle._extract_code_globals(it.__code__) for it in own))
    handed_on = set[str]().union(*(globals_handed_on_by(it.__code__) for it in called))
    as_data = (
        it
        for name in mentioned
        if (it := namespace.get(name)) is not None and _may_lead_on(it, name in handed_on)
    )
    stored = (own - called) | (own & _functions_in(as_data)) if len(own) > 1 else set()
    new: set[FunctionType] = stored | (own & _functions_in(map(namespace.get, names)))
    while new:
        stored |= new
        found = set[str]().union(*(cloudpickle._extract_code_globals(it.__code__) for it in new)) - names
        names |= found
        new = own & _functions_in([*new, *map(namespace.get, found)]) - stored
    return {*names, *(it for it in classes if it is not task)}, inner | {it.__code__ for it in stored}


def _may_lead_on(value: object, is_handed_on: bool) -> bool:
    return is_handed_on or not reach.is_code(type(value))


def _only_called(task: Any, functions: set[FunctionType], namespace: Namespace) -> set[FunctionType]:
    """The task's function or its actor's methods, and the helpers that those name."""
    found = set[FunctionType]()
    roots = reach.objects_in(vars(task).values()).values() if isinstance(task, type) else [task]
    while new := {it for it in map(_unwrapped, roots) if type(it) is FunctionType} & functions - found:
        found |= new
        roots = [namespace.get(name) for it in new for name in cloudpickle._extract_code_globals(it.__code__)]
    return found


def _unwrapped(value: Any) -> Any:
    if reach.is_remote(type(value)):
        return getattr(vars(value).get("_function"), "function", None)
    return value.__wrapped__ if type(value) is reach.Cached else value


def _inner_functions(code: CodeType) -> Iterable[CodeType]:
    inner = (it for it in with_inner(code) if it is not code and it.co_name not in _COMPREHENSIONS)
    return (it for it in inner if it.co_flags & inspect.CO_OPTIMIZED)


def _functions_in(values: Iterable[object]) -> set[FunctionType]:
    objects = shared_parts.objects_of(map(_unwrapped, values)).values()
    return {it for it in map(_unwrapped, objects) if type(it) is FunctionType}
