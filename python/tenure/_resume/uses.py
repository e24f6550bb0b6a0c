"""How a function's bytecode uses its variables, with that of the functions and classes inside it.

A use that is not recognised counts as a read, which can only have a name computed again.
"""

import contextlib
import dis
import enum
import functools
import importlib.util
import itertools
import re
from types import CodeType
from typing import NamedTuple

from tenure._inspection import modules
from tenure._interpreter.bytecode import with_inner

_READS_OF_GLOBALS = "LOAD_GLOBAL", "LOAD_NAME", "LOAD_FROM_DICT_OR_GLOBALS"
_READS = *_READS_OF_GLOBALS, "LOAD_DEREF", "LOAD_CLASSDEREF", "LOAD_FROM_DICT_OR_DEREF"
_STORES = "STORE_GLOBAL", "STORE_DEREF"
_IMPORTING = "__import__", "import_module"
ATTRIBUTES = "LOAD_ATTR", "LOAD_METHOD"


class Use(enum.Flag):
    READ = enum.auto()
    ASSIGN = enum.auto()
    ADD = enum.auto()
    """As in `calls += 1` and `started.append(name)`."""
    LOOK_UP = enum.auto()
    """As in `x in DESKS`, `len(DESKS)` and `sorted(DESKS)`, which do not show the order of a set."""
    BE_APPENDED = enum.auto()


class Uses(NamedTuple):
    of: dict[str, Use]
    """By the name of a global or a cell."""
    read_globals: list[str]
    passed_globals: list[str]
    """Those that it uses for more than to name an attribute."""
    imported: list[str]
    """A relative name starts with its dots."""
    looked_up: list[str]
    """How the names start of the modules that it finds by a text, as far as it shows that. Or `__name__`."""

    def modules_imported_from(self, package: str | None) -> list[str]:
        names = set[str]()
        for name in self.imported:
            with contextlib.suppress(ImportError):
                names.update(modules.prefixes(importlib.util.resolve_name(name, package)))
        return sorted(names)


@functools.lru_cache(maxsize=256)
def steps_of(code: CodeType) -> list[dis.Instruction]:
    return [
        it for it in dis.get_instructions(code) if it.opname not in ("EXTENDED_ARG", "PRECALL", "PUSH_NULL")
    ]


def start_together(one: dis.Instruction, other: dis.Instruction) -> bool:
    """All the instructions that `a.b(...)` has for itself begin at the same place in the source."""
    first, second = (it.positions or dis.Positions() for it in (one, other))
    return first.col_offset is not None and first[::2] == second[::2]


@functools.lru_cache(maxsize=4096)
def uses_in(code: CodeType) -> Uses:
    steps = [step for it in with_inner(code) for step in steps_of(it)]
    bare = [it for it, then in itertools.pairwise(steps) if then.opname not in (*ATTRIBUTES, "STORE_ATTR")]
    # An import takes its level, and then the names to import, from the stack.
    imports = [(steps[at - 2].argval, it.argval) for at, it in enumerate(steps) if it.opname == "IMPORT_NAME"]
    of: dict[str, Use] = {}
    for at, step in enumerate(steps):
        if step.opname in _READS or step.opname in _STORES:
            of[step.argval] = of.get(step.argval, Use(0)) | _use_at(steps, at)
    return Uses(
        of,
        _arguments(steps, *_READS_OF_GLOBALS),
        _arguments(bare, *_READS_OF_GLOBALS),
        sorted({"." * level + name for level, name in imports}),
        sorted({it for at in range(len(steps)) if (it := _looked_up_at(steps, at)) is not None}),
    )


def _looked_up_at(steps: list[dis.Instruction], at: int) -> str | None:
    is_the_table = (steps[at - 1].argval, steps[at].argval) == ("sys", "modules")
    if not steps[at].opname.startswith("LOAD_") or not (is_the_table or steps[at].argval in _IMPORTING):
        return None
    given = steps[at + 1 + _is_method(steps[at + 1], "get")]
    if given.opname == "LOAD_CONST" and type(given.argval) is str:
        return "" if given.argval.startswith(".") else re.split("[%{]", given.argval)[0]
    return None if given.opname == "CONTAINS_OP" else "__name__" * (given.argval == "__name__")


def _use_at(steps: list[dis.Instruction], at: int) -> Use:
    before, step, after = steps[at - 1 : at + 2]
    opposite = _READS if step.opname in _STORES else _STORES
    if any(it.opname in opposite and it.argval == step.argval and start_together(it, step) for it in steps):
        # Only an augmented assignment reads and assigns one word of the source.
        operations = (it.argrepr for it in steps if it.opname == "BINARY_OP" and start_together(it, step))
        return Use.ADD if next(operations, None) in ("+=", "-=") else Use.READ | Use.ASSIGN
    if step.opname in _STORES:
        return Use.ASSIGN
    if _is_method(after, "add", "append", "extend"):
        return Use.ADD
    is_measured = before.opname == "LOAD_GLOBAL" and before.argval in ("len", "sorted")
    if after.opname == "CONTAINS_OP" or (is_measured and (after.opname, after.arg) == ("CALL", 1)):
        return Use.LOOK_UP
    return Use.BE_APPENDED if after.opname not in ATTRIBUTES and _is_appended(steps, at) else Use.READ


def _is_appended(steps: list[dis.Instruction], at: int) -> bool:
    """To a variable, alone or in a tuple."""
    call = next(it for it in steps[at:] if not it.opname.startswith(("LOAD_", "BUILD_TUPLE")))
    return call.opname == "CALL" and any(
        it.opname in _READS and _is_method(method, "append") and start_together(it, call)
        for it, method in itertools.pairwise(steps[:at])
    )


def _is_method(step: dis.Instruction, *names: str) -> bool:
    return step.opname in ATTRIBUTES and step.argval in names


def _arguments(steps: list[dis.Instruction], *operations: str) -> list[str]:
    return sorted({it.argval for it in steps if it.opname in operations})
