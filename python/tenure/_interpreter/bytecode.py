"""The only reader of bytecode. It gives the instructions one form, whichever Python has compiled them.

The form is that of Python 3.11, with two differences: instructions that only serve the interpreter are left
out, and a comprehension is part of its function, as it is from 3.12 on. A Python whose instructions do not
come out in that form is refused, since every rule that reads them would be wrong without an error.
"""

import dis
import functools
import re
import sys
from collections.abc import Iterator
from types import CodeType
from typing import Any, NamedTuple

_UNSEEN = {
    "COPY_FREE_VARS",
    "EXTENDED_ARG",
    "KW_NAMES",
    "LOAD_FAST_AND_CLEAR",
    "MAKE_CELL",
    "NOP",
    "NOT_TAKEN",
    "PRECALL",
    "PUSH_NULL",
    "RESUME",
    "TO_BOOL",
}
_OLDER = {
    "BINARY_SLICE": ("BUILD_SLICE", "BINARY_SUBSCR"),
    "CALL_KW": ("CALL",),
    "LOAD_FROM_DICT_OR_GLOBALS": ("LOAD_NAME",),
    "LOAD_SMALL_INT": ("LOAD_CONST",),
    "RETURN_CONST": ("LOAD_CONST", "RETURN_VALUE"),
    "STORE_SLICE": ("BUILD_SLICE", "STORE_SUBSCR"),
}
_OF_A_LOCAL = re.compile(r"(?:LOAD|STORE)_FAST")
_COMPREHENSIONS = ("<dictcomp>", "<listcomp>", "<setcomp>")
_OPERANDS = {"LOAD_ATTR": 1, "STORE_ATTR": 1, "BINARY_SUBSCR": 2, "STORE_SUBSCR": 2, "BINARY_SLICE": 3}
"""How deep in the stack each finds the object with which its expression begins."""


class Step(NamedTuple):
    opname: str
    argval: Any
    """An operator's is its sign, such as `+=`."""
    start: object
    """Where its expression begins in the source. That is the same for all the steps of `a.b[...].c()`."""
    is_jump_target: bool = False


def steps_of(code: CodeType) -> list[Step]:
    _check_this_python()
    return _read(code)


def defined_in(code: CodeType) -> Iterator[CodeType]:
    """The functions, classes and generator expressions, whose steps are not among its own."""
    for inner in (it for it in code.co_consts if type(it) is CodeType):
        yield from defined_in(inner) if inner.co_name in _COMPREHENSIONS else [inner]


def _read(code: CodeType) -> list[Step]:
    instructions, steps, is_target = list(dis.get_instructions(code)), list[Step](), False
    for at, it in enumerate(instructions):
        is_target |= it.is_jump_target
        if it.opname == "CALL_KW":
            steps.pop()  # The names of the keywords.
        elif it.opname == "LOAD_SUPER_ATTR" and not (it.arg or 0) & 2:
            del steps[-2:]  # The class and the instance, which `super()` finds by itself.
        for step in _older_form(instructions, at):
            steps.append(step._replace(is_jump_target=True) if is_target else step)
            is_target = False
    return steps


def _older_form(instructions: list[dis.Instruction], at: int) -> Iterator[Step]:
    name, value, start = (it := instructions[at]).opname, it.argval, _start_of(it)
    is_method = sys.version_info >= (3, 12) and bool((it.arg or 0) & 1)
    if name in _UNSEEN:
        return
    if len(fused := _OF_A_LOCAL.findall(name)) == 2:
        yield Step(fused[0], value[0], start)
        yield Step(fused[1], value[1], _start_of_second_load(instructions, at))
    elif fused:
        yield Step(fused[0], value, start)
    elif name in ("LOAD_ATTR", "LOAD_SUPER_ATTR"):
        yield from [Step("CALL", None, start)] if name == "LOAD_SUPER_ATTR" else []
        yield Step("LOAD_METHOD" if is_method else "LOAD_ATTR", value, start)
    elif name == "BINARY_OP":
        yield Step("BINARY_SUBSCR", None, start) if it.argrepr == "[]" else Step(name, it.argrepr, start)
    elif type(value) is CodeType and value.co_name in _COMPREHENSIONS:
        yield from _read(value)
    else:
        first, *rest = _OLDER.get(name, (name,))
        yield Step(first, value, start)
        yield from (Step(each, None, start) for each in rest)


def _start_of(instruction: dis.Instruction) -> object:
    return instruction.positions and (instruction.positions.lineno, instruction.positions.col_offset)


def _start_of_second_load(instructions: list[dis.Instruction], at: int) -> object:
    """A fused pair has only the first one's position. The instruction that uses the second has its own."""
    depth = 1
    for index in range(at + 1, len(instructions)):
        if _OPERANDS.get((it := instructions[index]).opname) == depth:
            return _start_of(it)
        if (depth := depth + dis.stack_effect(it.opcode, it.arg, jump=False)) < 1:
            break
    return at


_SAMPLE = """
class Sample:
    def method(self, local):
        global COUNT
        COUNT += 1
        self.table[local] = local
        TABLE[local:] = MARKET["rate"]
        super().method(key=local in TABLE)
"""
_FORM_OF_THE_SAMPLE = """
LOAD_GLOBAL COUNT  LOAD_CONST 1  BINARY_OP +=  STORE_GLOBAL COUNT
LOAD_FAST local  LOAD_FAST self  LOAD_ATTR table  LOAD_FAST local  STORE_SUBSCR
LOAD_GLOBAL MARKET  LOAD_CONST rate  BINARY_SUBSCR  LOAD_GLOBAL TABLE  LOAD_FAST local  LOAD_CONST
BUILD_SLICE  STORE_SUBSCR
LOAD_GLOBAL super  CALL  LOAD_METHOD method  LOAD_FAST local  LOAD_GLOBAL TABLE  CONTAINS_OP  CALL  POP_TOP
LOAD_CONST  RETURN_VALUE
"""


@functools.cache
def _check_this_python() -> None:
    namespace: dict[str, Any] = {}
    exec(_SAMPLE, namespace)
    steps = _read(namespace["Sample"].method.__code__)
    has_value = (it.opname.startswith(("LOAD", "STORE", "BINARY")) and it.argval for it in steps)
    form = (f"{it.opname} {value or ''}" for it, value in zip(steps, has_value, strict=True))
    if " ".join(form).split() != _FORM_OF_THE_SAMPLE.split():
        raise RuntimeError(
            f"tenure cannot read the bytecode of Python {sys.version.split()[0]}, so it cannot tell what a "
            "task needs. Use Python 3.11 to 3.14."
        )


MUTATORS = ("add", "append", "appendleft", "clear", "extend", "pop", "setdefault", "update")


class Uses(NamedTuple):
    """What a function does with names that outlast its call."""

    read: set[str]
    assigned: set[str]
    filled: set[str]
    """The globals that it changes as `CACHE[key] = value` does."""
    attributes: set[str]
    """Those of `self`, or of a global, that it assigns to or fills."""


@functools.lru_cache(maxsize=4096)
def uses_in(code: CodeType) -> Uses:
    steps = steps_of(code)
    reads = [step for step in steps if step.opname == "LOAD_GLOBAL"]
    instance = code.co_varnames[:1] if code.co_argcount and "." in code.co_qualname else ()
    own = (step for step in steps if step.opname in ("LOAD_DEREF", "LOAD_FAST") and step.argval in instance)
    roots = {step.start for step in (*reads, *own)}
    fills = {step.start for step in steps if step.opname == "STORE_SUBSCR" or step.argval in MUTATORS}
    places = {"STORE_ATTR": roots, "LOAD_ATTR": roots & fills}
    return Uses(
        {step.argval for step in reads},
        {step.argval for step in steps if step.opname == "STORE_GLOBAL"},
        {step.argval for step in reads if step.start in fills},
        {step.argval for step in steps if step.start in places.get(step.opname, ())},
    )
