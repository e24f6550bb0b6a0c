"""A change that says "this library is set up" travels, but the library's state does not.

So a worker looks at the guard of each block that `_once` has found, before and after it makes its caller's
changes. If they have closed the guard, the caller has run that block, and the worker repeats its set-up. All
variables keep the caller's values. If the set-up cannot be repeated, calling its function raises.
"""

import contextlib
import functools
import gc
import inspect
import sys
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from types import FunctionType, MethodType
from typing import Any, NamedTuple

from tenure import _globals, _inheritance, _modules, _once, _sources
from tenure._parts import Place, parts_of
from tenure._reach import Variable, has_identity

_EMPTY_IF_FALSE = {bool, int, str, dict, list, set}

_Case = tuple[Place, tuple[object, ...], object]
"""Where a guard's instance is, its key, and a checksum of what it compares. The first two may be empty."""


class SetUp(NamedTuple):
    block: _once.Block
    variables: tuple[Variable, ...]
    """Those that travel, and are or contain its flags."""


def among(search: _once.Search, sent: Iterable[Variable]) -> list[SetUp]:
    """Those that the worker might skip because of these changes."""
    variables, found = list(sent), list[SetUp]()
    modules = {it.module for it in variables} | {str(type(it.read()).__module__) for it in variables}
    for block in search.blocks(modules, {it.path[-1] for it in variables}):
        used = modules if block.instance else {block.module} | _modules._all_used_by(block.module)
        near = (it for it in variables if it.module in used)
        flagged = (it for it in near if any(place[-1] in block.flags for place, _ in parts_of(it)))
        if homes := tuple(it for it in flagged if not _sources.script_sets_a_constant(it)):
            found.append(SetUp(block, homes))
    return found


class Repeater:
    """Of one layer of changes."""

    def __init__(self, set_ups: list[SetUp]) -> None:
        self._set_ups = set_ups
        self._closed_before: dict[SetUp, dict[_Case, dict[str, object]]] = {}
        self._places_before: set[Place] = {()}

    def before_assigning(self, variable: Variable) -> None:
        for it in self._set_ups:
            if variable in it.variables and it not in self._closed_before:
                self._closed_before[it] = _closed_cases(it)
                self._places_before.update(place for place, part in _parts_for(it) if part is not None)

    def due(self) -> list[tuple[SetUp, _Case, dict[str, object]]]:
        return [
            (set_up, case, names)
            for set_up, before in self._closed_before.items()
            for case, names in _closed_cases(set_up).items()
            if case not in before and (case[0] in self._places_before or _is_marked(set_up, case[0]))
        ]


def repeat(due: list[tuple[SetUp, _Case, dict[str, object]]]) -> list[tuple[SetUp, str]]:
    """Returns those that could not be repeated, and why."""
    failed, done = list[tuple[SetUp, str]](), dict[object, list[_once.Block]]()
    for set_up, case, names in due:
        block = set_up.block
        earlier = done.setdefault((block.module, block.guard, case), [])
        if any(it.set_up == block.set_up for it in earlier):
            continue
        if not block.callees and any(it.function != block.function and not it.callees for it in earlier):
            failed.append((set_up, "two functions have different set-ups under that flag"))
            continue
        earlier.append(block)
        try:
            _run(set_up, block.module, block.set_up, names)
        except Exception as error:
            failed.append((set_up, repr(error)))
    return failed


def refuse(set_up: SetUp, why: str) -> None:
    """Tasks that do not call its function still work."""
    block, namespace = set_up.block, vars(sys.modules[set_up.block.module])
    what = f"{block.module}.{block.function} has set up a library, and that cannot be repeated here ({why})"
    remedy = "the task, or do that set-up as the module is imported"
    if _globals._is_remote(namespace.get(block.function)):  # A task runs a copy of that.
        for it in set_up.variables:
            unusable = _inheritance._Unusable(".".join([it.module, *it.path]), what, remedy)
            setattr(it.holder(), it.path[-1], unusable)
    message = f"In this task's caller, {what}. Run it only in {remedy}."
    stub = compile(f"def _(*args, **kwargs): raise RuntimeError({message!r})", "<tenure>", "exec").co_consts[
        0
    ]
    for it in gc.get_referrers(namespace):
        if type(it) is FunctionType and it.__code__.co_qualname == block.function:
            it.__code__ = stub.replace(co_freevars=it.__code__.co_freevars, co_name=it.__name__)


def _parts_for(set_up: SetUp) -> list[tuple[Place, Any]]:
    return [part for it in set_up.variables if it.module in sys.modules for part in parts_of(it)]


def _is_marked(set_up: SetUp, instance: Place) -> bool:
    """A new instance may have been made with its guard closed, as `if self.is_stale` is."""
    inside = ((place, it) for place, it in _parts_for(set_up) if place[: len(instance)] == instance)
    flags = [it for place, it in inside if place[-1] in set_up.block.flags and place != instance]
    return any(it is not None and (type(it) not in _EMPTY_IF_FALSE or it) for it in flags)


def _closed_cases(set_up: SetUp) -> dict[_Case, dict[str, object]]:
    """Those in which the block would be skipped, each with the values of the guard's locals."""
    block, closed = set_up.block, dict[_Case, dict[str, object]]()
    if (module := sys.modules.get(block.module)) is None:
        return closed
    guard, namespace = compile(block.guard, "<guard>", "eval"), dict(vars(module))
    parts, seen = _parts_for(set_up), set[int]()
    for place, instance in _instances_among(parts, block) if block.instance else [((), None)]:
        if id(instance) in seen:
            continue
        seen.add(id(instance))
        for key in _keys_among(parts, block) if block.key else [()]:
            names = dict(zip([block.key], key, strict=False)) | ({block.instance: instance} if place else {})
            namespace.update(names)
            with contextlib.suppress(Exception):  # It is not of the kind that the guard is about.
                if not eval(guard, namespace):
                    closed[place, key, repr(_globals.fingerprint_of(eval(block.compared, namespace)))] = names
    return closed


def _instances_among(parts: list[tuple[Place, Any]], block: _once.Block) -> Iterator[tuple[Place, Any]]:
    for place, it in parts:
        kind = it if block.instance == "cls" and isinstance(it, type) else type(it)
        is_owners = any(base.__qualname__ == block.function.rpartition(".")[0] for base in kind.__mro__)
        if is_owners if block.instance in ("self", "cls") else has_identity(it):
            yield place, it


def _keys_among(parts: list[tuple[Place, Any]], block: _once.Block) -> list[tuple[object]]:
    """A flag's value, or what it contains."""
    keys = dict[tuple[object], None]()
    for value in (it for place, it in parts if place[-1] in block.flags):
        for each in value if isinstance(value, dict | set | frozenset | list | tuple | deque) else ():
            with contextlib.suppress(TypeError):
                keys[(each,)] = None
        with contextlib.suppress(TypeError):
            keys[(value,)] = None
    return list(keys)


def _run(set_up: SetUp, module: str, source: str, names: dict[str, object]) -> dict[str, Any]:
    """As a function of that module, so that what it defines has the module's globals."""
    block, found = set_up.block, dict[str, Any]()
    body = source.replace("\n", "\n ")
    code = f"def repeat({', '.join([_once.CALL, *names])}):\n {body}\n return locals()"
    file = f"<the set-up in {block.module}.{block.function}>"
    exec(compile(code, file, "exec"), vars(sys.modules[module]), found)
    return dict(found["repeat"](functools.partial(_set_up_of, set_up), *names.values()))


def _set_up_of(set_up: SetUp, callee: Any) -> Callable[..., object] | None:
    first: list[object] = []
    if isinstance(callee, type):  # The instance that the caller made has come with the flag.
        made = [it for each in set_up.variables for _, it in parts_of(each) if type(it) is callee]
        first, callee = made if len(made) == 1 else [None], callee.__init__  # type: ignore[misc]
    elif type(callee) is MethodType:
        first, callee = [callee.__self__], callee.__func__
    callee = inspect.unwrap(callee)
    wanted = getattr(callee, "__module__", None), getattr(callee, "__qualname__", None)
    for module, name, source in set_up.block.callees:
        if (module, name) == wanted:
            function = _run(set_up, module, source, {})["set_up"]
            function.__defaults__, function.__kwdefaults__ = callee.__defaults__, callee.__kwdefaults__
            return functools.partial(function, *first)
    return None
