"""Which names a call's arguments are computed from, as far as bytecode and its source positions show.

A *name* is a global, a variable of a closure, an attribute or a constant key. Like all that is read from
bytecode, this is a guess, which may only cause an error.
"""

import dis
import functools
import inspect
from collections.abc import Iterable, Iterator
from types import CodeType
from typing import NamedTuple

_MOVING_METHODS = {"append", "next", "pop", "popleft"}


class Inputs(NamedTuple):
    names: frozenset[str]
    has_parameter: bool


class _Step(NamedTuple):
    """One read or write of a name or a local variable."""

    offset: int
    line: int
    span: tuple[tuple[int, int], tuple[int, int]]
    name: str
    is_local: bool
    is_write: bool


def _span_of(instruction: dis.Instruction) -> tuple[tuple[int, int], tuple[int, int]]:
    first, last, start, end = (it or 0 for it in instruction.positions or (0, 0, 0, 0))
    return (first, start), (last, end)


@functools.lru_cache(maxsize=1024)
def _steps_of(code: CodeType) -> list[_Step]:
    steps = []
    for it in dis.get_instructions(code):
        span = _span_of(it)
        is_key = it.opname == "LOAD_CONST" and type(it.argval) is str
        is_variable = "FAST" in it.opname or it.opname.endswith(("_DEREF", "_CLOSURE"))
        if is_key or is_variable or it.opcode in dis.hasname:
            # From Python 3.13, one instruction may stand for two, as `STORE_FAST_LOAD_FAST` does.
            verbs = [word for word in it.opname.split("_") if word in ("LOAD", "STORE")]
            names = it.argval if type(it.argval) is tuple else [it.argval]
            for verb, name in zip(verbs, names, strict=False):
                is_local = is_variable and name not in code.co_freevars
                steps.append(_Step(it.offset, span[0][0], span, name, is_local, verb == "STORE"))
    return steps


def _inputs_of(code: CodeType, reads: Iterable[_Step]) -> Inputs:
    """A local variable stands for all that is read on the lines that assign it."""
    steps, waiting, names, variables = _steps_of(code), list(reads), set[str](), set[str]()
    while waiting:
        if not (step := waiting.pop()).is_local:
            names.add(step.name)
        elif step.name not in variables:
            variables.add(step.name)
            lines = {it.line for it in steps if it.is_local and it.is_write and it.name == step.name}
            waiting += (it for it in steps if it.line in lines and not it.is_write)
    variadic = bool(code.co_flags & inspect.CO_VARARGS) + bool(code.co_flags & inspect.CO_VARKEYWORDS)
    parameters = code.co_varnames[: code.co_argcount + code.co_kwonlyargcount + variadic]
    # A comprehension or a lambda finds the parameters of the function around it in its closure.
    is_inner = code.co_name.startswith("<") and "<locals>" in code.co_qualname
    has_parameter = not variables.isdisjoint(parameters) or (
        is_inner and not names.isdisjoint(code.co_freevars)
    )
    return Inputs(frozenset(names), has_parameter)


@functools.lru_cache(maxsize=1024)
def inputs_of_call(code: CodeType, offset: int) -> Inputs:
    """For the call that a frame at this offset is making. They include the function, and its object."""
    call = [it for it in dis.get_instructions(code) if it.offset <= offset][-1]
    start, end = _span_of(call)
    inside = (
        it for it in _steps_of(code) if start <= it.span[0] and it.span[1] <= end and it.offset < offset
    )
    return _inputs_of(code, (it for it in inside if not it.is_write))


@functools.lru_cache(maxsize=1024)
def names_read_before(code: CodeType, offset: int) -> frozenset[str]:
    return frozenset(
        it.name for it in _steps_of(code) if it.offset < offset and not it.is_write and not it.is_local
    )


@functools.lru_cache(maxsize=1024)
def names_returned_by(code: CodeType) -> frozenset[str]:
    instructions = dis.get_instructions(code)
    lines = {_span_of(it)[0][0] for it in instructions if it.opname in ("RETURN_VALUE", "YIELD_VALUE")}
    return _inputs_of(code, (it for it in _steps_of(code) if it.line in lines and not it.is_write)).names


def _lines_of(code: CodeType) -> Iterator[tuple[set[str], set[str], bool]]:
    """For each line, the names that it reads, those that it assigns, and whether it moves a value on."""
    lines: dict[int, tuple[set[str], set[str]]] = {}
    for step in _steps_of(code):
        if not step.is_local:
            lines.setdefault(step.line, (set(), set()))[step.is_write].add(step.name)
    operations = (it for it in dis.get_instructions(code) if it.opname == "BINARY_OP")
    in_place = {_span_of(it)[0][0] for it in operations if it.argrepr.endswith("=")}
    for line, (reads, writes) in lines.items():
        yield reads, writes, line in in_place or not reads.isdisjoint(writes | _MOVING_METHODS)


@functools.lru_cache(maxsize=1024)
def names_advanced_by(code: CodeType) -> frozenset[str]:
    """Those on a line such as `count += 1`, `count = count + 1` or `seeds.pop()`."""
    return frozenset[str]().union(*(reads for reads, _, is_moving in _lines_of(code) if is_moving))


def names_reset_by(code: CodeType) -> frozenset[str]:
    """Those that it assigns without regard to their last values."""
    return frozenset[str]().union(*(writes for _, writes, is_moving in _lines_of(code) if not is_moving))


def words_in(code: CodeType) -> frozenset[str]:
    """All the names that it mentions. It is far quicker than the other functions here."""
    return frozenset((*code.co_names, *code.co_freevars, *(it for it in code.co_consts if type(it) is str)))


def name_in_calls(code: CodeType) -> str:
    """That by which other code calls it. A constructor is called by the name of its class."""
    *owners, name = code.co_qualname.split(".")
    return owners[-1] if owners and name in ("__init__", "__new__", "__post_init__") else name
