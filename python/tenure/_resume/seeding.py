"""Finds the generators that a function seeds before it could have drawn from any.

Their states before the call are then no input. A generator cannot show this, since it looks the same if the
function has drawn its new seed from it.
"""

import dis
import functools
from collections.abc import Iterator, Mapping
from types import CodeType, FunctionType
from typing import Any

from tenure._inspection import modules
from tenure._resume.digests import global_generators
from tenure._resume.uses import ATTRIBUTES, start_together, steps_of

_HARMLESS = "abs", "hash", "int", "len", "ord", "print", "str"
_BRANCHES = {*dis.hasjrel, *dis.hasjabs}
_DEPTH = 4


def seeded_first_by(function: object, generators: Mapping[str, Any]) -> set[str]:
    seeded = set(map(id, _seeded_by(getattr(function, "__func__", function), _DEPTH)))
    return {name for name, it in generators.items() if id(it) in seeded}


def _seeded_by(function: object, depth: int) -> Iterator[object]:
    if type(function) is not FunctionType or not depth:
        return
    for first, *attributes in _first_calls(function.__code__):
        if first in _HARMLESS and not attributes and first not in function.__globals__:
            continue
        owner, callee = None, function.__globals__.get(first)
        for name in attributes:
            owner, callee = callee, modules.namespace_of(callee).get(name)
        if callee is None and attributes[-1:] == ["seed"] and _is_a_librarys(type(owner)):
            yield owner
        elif _is_a_librarys(callee) and getattr(callee, "__name__", None) == "seed":
            yield getattr(callee, "__self__", None) or global_generators().get("numpy.random.mtrand")
        else:
            yield from _seeded_by(callee, depth - 1)
            return


def _is_a_librarys(definition: object) -> bool:
    return getattr(definition, "__module__", None) in ("random", "numpy.random", "numpy.random.mtrand")


@functools.lru_cache(maxsize=4096)
def _first_calls(code: CodeType) -> list[list[str]]:
    """The dotted globals that it calls, up to its first branch or its first call of anything else."""
    calls: list[list[str]] = []
    steps = steps_of(code)
    for at, step in enumerate(steps):
        if step.opcode in _BRANCHES or step.opname == "RETURN_GENERATOR":
            break
        if step.opname.startswith("CALL"):
            own = [it for it in steps[:at] if start_together(it, step) and it.opname != "KW_NAMES"]
            if (
                not own
                or own[0].opname != "LOAD_GLOBAL"
                or any(it.opname not in ATTRIBUTES for it in own[1:])
            ):
                break
            calls.append([it.argval for it in own])
    return calls
