"""Finds the generators that a call seeds before it has drawn from them.

Their states before the call are then no input. A generator cannot show this afterwards, since it looks the
same if the call has drawn its new seed from it. So a trace function looks at it before each `seed(...)`.
"""

import contextlib
import functools
import inspect
import sys
from collections.abc import Iterable, Iterator, Mapping
from types import CodeType, FrameType, FunctionType
from typing import Any

from tenure._interpreter.bytecode import names_in, with_inner
from tenure._resume import draws
from tenure._resume.digests import global_generators
from tenure._resume.uses import calls_in

_SETTING = {"seed_everything", "set_random_seed", "set_seed", "set_state", "setstate"}
_COPYING = {"__getstate__", "deepcopy", "get_state", "getstate"}
"""With these, code can keep a state without a draw."""


def may_be_unseen(functions: list[FunctionType], was_traced: bool) -> bool:
    """Whether the call may have seeded a generator that `watching` has not named."""
    is_indirect = any(_SETTING & names_in(it.__code__) for it in functions)
    return is_indirect or (not was_traced and bool(_codes_that_seed(functions)))


def _codes_that_seed(functions: Iterable[FunctionType]) -> set[CodeType]:
    outer = (it.__code__ for it in functions if "seed" in names_in(it.__code__))
    return {code for it in outer for code in with_inner(it) if _seedings_in(code)}


@contextlib.contextmanager
def watching(
    functions: list[FunctionType], generators: Mapping[str, Any], before: draws.States
) -> Iterator[list[str] | None]:
    """The list gains their names. There is none if it cannot tell, as under a debugger."""
    codes, seeded = _codes_that_seed(functions), list[str]()
    if not codes:
        yield seeded
        return
    if sys.gettrace() is not None or any(_COPYING & names_in(it.__code__) for it in functions):
        yield None
        return

    def trace(frame: FrameType, event: str, _: object) -> Any:
        if event == "call":
            if id(frame.f_code) not in traced:
                return None
            frame.f_trace, frame.f_trace_lines, frame.f_trace_opcodes = trace, False, True
        elif event == "opcode" and (callee := awaited.pop((id(frame.f_code), frame.f_lasti), None)):
            found = _generator_of(callee, frame)
            now = draws.states_of({name: it for name, it in generators.items() if it is found})
            seeded.extend(name for name, it in now.items() if it == before[name])
            if not awaited:
                sys.settrace(None)
        return trace

    traced = set(map(id, codes))
    awaited = {(id(code), at): it for code in codes for at, it in _seedings_in(code).items()}
    sys._getframe().f_trace_opcodes = True  # Python 3.12 reports no opcodes unless this comes first.
    sys.settrace(trace)
    try:
        yield seeded
    finally:
        if sys.gettrace() is trace:
            sys.settrace(None)


def _generator_of(callee: list[str], frame: FrameType) -> object:
    (first, *attributes), code = callee, frame.f_code
    is_local = first in (*code.co_varnames, *code.co_cellvars, *code.co_freevars)
    owner, function = None, (frame.f_locals if is_local else frame.f_globals).get(first)
    for name in attributes:
        owner, function = function, inspect.getattr_static(function, name, None)
    if _is_a_librarys(type(owner)):
        return owner
    if _is_a_librarys(function) and getattr(function, "__name__", None) == "seed":
        return getattr(function, "__self__", None) or global_generators().get("numpy.random.mtrand")
    return None


def _is_a_librarys(definition: object) -> bool:
    return getattr(definition, "__module__", None) in ("random", "numpy.random", "numpy.random.mtrand")


@functools.lru_cache(maxsize=4096)
def _seedings_in(code: CodeType) -> dict[int, list[str]]:
    """By its offset, each call of a dotted name that ends in `seed`."""
    return {at: it for at, it in calls_in(code).items() if it[-1] == "seed"}
