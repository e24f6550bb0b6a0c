"""The names that a function's bytecode uses, with those of the functions and classes inside it."""

import contextlib
import dis
import functools
import importlib.util
import itertools
from types import CodeType
from typing import NamedTuple

from tenure._inspection import modules

_READS_OF_GLOBALS = "LOAD_GLOBAL", "LOAD_NAME", "LOAD_FROM_DICT_OR_GLOBALS"
_USES_OF_ATTRIBUTES = "LOAD_ATTR", "LOAD_METHOD", "STORE_ATTR"


class Uses(NamedTuple):
    names: frozenset[str]
    read_globals: list[str]
    passed_globals: list[str]
    """Those that it uses for more than to name an attribute."""
    assigned_globals: list[str]
    assigned_cells: list[str]
    imported: list[str]
    """A relative name starts with its dots."""

    def modules_imported_from(self, package: str | None) -> list[str]:
        names = set[str]()
        for name in self.imported:
            with contextlib.suppress(ImportError):
                names.update(modules.prefixes(importlib.util.resolve_name(name, package)))
        return sorted(names)


@functools.lru_cache(maxsize=4096)
def uses_in(code: CodeType) -> Uses:
    codes = [code]
    for each in codes:
        codes += (it for it in each.co_consts if type(it) is CodeType)
    steps = [step for it in codes for step in dis.get_instructions(it) if step.opname != "EXTENDED_ARG"]
    bare = [it for it, following in itertools.pairwise(steps) if following.opname not in _USES_OF_ATTRIBUTES]
    # An import takes its level, and then the names to import, from the stack.
    imports = [(steps[at - 2].argval, it.argval) for at, it in enumerate(steps) if it.opname == "IMPORT_NAME"]
    return Uses(
        frozenset(name for it in codes for name in it.co_names),
        _arguments(steps, *_READS_OF_GLOBALS),
        _arguments(bare, *_READS_OF_GLOBALS),
        _arguments(steps, "STORE_GLOBAL"),
        _arguments(steps, "STORE_DEREF"),
        sorted({"." * level + name for level, name in imports}),
    )


def _arguments(steps: list[dis.Instruction], *operations: str) -> list[str]:
    return sorted({it.argval for it in steps if it.opname in operations})
