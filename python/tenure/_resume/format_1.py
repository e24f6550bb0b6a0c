"""Reads the inputs of format 1, which has functions only by their names and has few states of generators."""

import builtins
import functools
import inspect
import sys
from collections import Counter
from collections.abc import Callable, Iterator
from types import CodeType, FunctionType

from tenure._interpreter.bytecode import globals_changed_by, names_in, with_inner
from tenure._resume.digests import Digest, Digests
from tenure._resume.index import Entry
from tenure._resume.inputs import CODE, GENERATOR, Reach
from tenure._resume.uses import calls_in, steps_of, uses_in

_HARMLESS = {
    *(vars(builtins).keys() - {"__import__", "delattr", "eval", "exec", "next", "setattr"}),
    *("checkpoint", "get", "options", "put", "reduce", "remote", "wait"),
    *("add", "append", "extend"),  # `likely_changes` and `tallies` deal with these.
    *("debug", "info", "items", "join", "keys", "sleep", "split", "values", "warning"),
}
_STORES = "DELETE_ATTR", "DELETE_SUBSCR", "STORE_ATTR", "STORE_SLICE", "STORE_SUBSCR"


def implied_inputs(entry: Entry, reach: Reach) -> Digests:
    """Those of the later format that the entry vouches for. With any other it is computed again."""
    states = {GENERATOR + name: Digest(before) for name, (before, _) in (entry.draws or {}).items()}
    implied = {name: it for name, it in states.items() if name in reach.inputs.own}
    code = {name: Digest("") for name in reach.inputs.common if name.endswith(CODE)}
    return implied | (code if all(map(_is_told_by_its_name, reach.functions)) else {})


def likely_changes(reach: Reach, is_unimported: Callable[[str], bool]) -> Iterator[str]:
    """The variables that the call seems to change, and the modules that it would import.

    It is a guess that spares an error. `tallies` raises if a real call shows a change that it has missed.
    """
    for function in reach.variables.in_the_driver:
        code, namespace = function.__code__, function.__globals__
        yield from filter(is_unimported, uses_in(code).modules_imported_from(namespace.get("__package__")))
        changed = (f"{namespace.get('__name__')}.{it}" for it in sorted(globals_changed_by(code)))
        yield from (it for it in changed if it in reach.variables.digests and it in mutable_variables(reach))
        yield from (name for name, it in reach.readings.items() if it.has_a_cache)


def is_seen_to_change_nothing(entry: Entry, reach: Reach) -> bool:
    """Whether the driver's code stores no item, and calls only what is followed, recorded or harmless."""
    functions, own = _mentioned(reach), reach.variables.functions + reach.variables.classes
    known = _HARMLESS.union(it.__name__ for it in own)
    if entry.draws:
        known |= {name for it in (*reach.generators.values(), _numpys_generator()) for name in dir(it)}
    for code in (it for function in functions for it in with_inner(function.__code__)):
        called = {it[-1] for it in calls_in(code).values() if it[1:] or it[0] in code.co_names}
        if "shuffle" in called or called - known or any(it.opname in _STORES for it in steps_of(code)):
            return False
    return True


def _mentioned(reach: Reach) -> list[FunctionType]:
    """The driver's functions, without the methods whose names none of them has."""
    functions = reach.variables.in_the_driver
    names = set[str]().union(*(names_in(it.__code__) for it in functions))
    return [
        it
        for it in functions
        if it.__name__ in names | {"__call__"}
        or it in reach.variables.roots
        or it.__code__.co_varnames[:1] not in (("self",), ("cls",))
    ]


def _numpys_generator() -> object:
    return getattr(sys.modules.get("numpy.random"), "Generator", None)


def mutable_variables(reach: Reach) -> list[str]:
    """Those that the call could change."""
    return list(filter(reach.may_have_changed, reach.readings)) if reach.variables.in_the_driver else []


def _is_told_by_its_name(function: FunctionType) -> bool:
    code = function.__code__
    return _definitions_in(code.co_filename)[code.co_qualname] == 1 or _is_written_in_the_call(code)


@functools.cache
def _definitions_in(path: str) -> Counter[str]:
    try:
        with open(path, "rb") as file:
            codes = [compile(file.read(), path, "exec", dont_inherit=True)]
    except (OSError, SyntaxError):
        return Counter()
    for each in codes:
        codes += (it for it in each.co_consts if type(it) is CodeType)
    return Counter(it.co_qualname for it in codes)


def _is_written_in_the_call(code: CodeType) -> bool:
    """As the lambda is in `checkpoint(name, lambda: ...)`."""
    frame = inspect.currentframe()
    while frame is not None and frame.f_globals.get("__package__") == __package__:
        frame = frame.f_back
    if frame is None or frame.f_code.co_filename != code.co_filename:
        return False
    first, last = _lines_of_step(frame.f_code, frame.f_lasti)
    return first <= code.co_firstlineno <= last


@functools.cache
def _lines_of_step(code: CodeType, offset: int) -> tuple[int, int]:
    first, last, _, _ = list(code.co_positions())[offset // 2]
    return first or 0, last or 0
