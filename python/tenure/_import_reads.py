"""What an import may read, judged by the names in its statements and in the functions that they call."""

import contextlib
import dis
import functools
import inspect
from collections.abc import Iterator
from itertools import pairwise
from types import CodeType, FunctionType

from tenure import _modules, _reach

_MOST_DECORATORS = 8


def names_read_by(module: str, start: set[str] | None = None) -> set[str]:
    """It works before the import has run. `start` has the names of one statement, instead of all."""
    with contextlib.suppress(SyntaxError, ValueError):
        code = compile(_modules.records[module].source(), "<import>", "exec", dont_inherit=True)
        leads_to: dict[str, set[str]] = {}
        for name, inner in _definitions_in(code):
            leads_to.setdefault(name, set()).update(_names_in(inner))
        for step, after in pairwise(dis.get_instructions(code)):
            if (step.opname, after.opname) == ("IMPORT_FROM", "STORE_NAME"):
                leads_to.setdefault(after.argval, set()).add(step.argval)
        found = list(_reach._names_loaded_at_once(code) if start is None else start)
        used = [(it, _modules.records[it]) for it in _modules._all_used_by(module)]
        tables = [leads_to, *(_definitions_of(name, it, it.marks is None) for name, it in used)]
        seen = set(found)
        for name in found:
            found += (new := set().union(*(it[name] for it in tables if name in it)) - seen)
            seen |= new
        return seen
    return set()


def _definitions_in(code: CodeType) -> Iterator[tuple[str, CodeType]]:
    """Naming a class may run its `__init__`."""
    for inner in (it for it in code.co_consts if type(it) is CodeType):
        if inner.co_flags & inspect.CO_OPTIMIZED:
            yield code.co_name if inner.co_name[:2] == "__" else inner.co_name, inner
        else:
            yield from _definitions_in(inner)


@functools.lru_cache(maxsize=4096)
def _definitions_of(module: str, *version: object) -> dict[str, set[str]]:
    """The names in its functions, by the names of those. `version` only keys the cache."""
    found: dict[str, set[str]] = {}
    for path, value in _modules.variables_of(module):
        is_class = issubclass(type(value), type)
        for each in _functions_in(_modules._namespace(value).get("__init__") if is_class else value):
            found.setdefault(path[-1], set()).update(_names_in(each.__code__))
    return found


def _functions_in(value: object) -> Iterator[FunctionType]:
    """Itself, and what it decorates."""
    for _ in range(_MOST_DECORATORS):
        if type(value) is FunctionType:
            yield value
        elif not any(type(value) is it for it in (classmethod, staticmethod, functools._lru_cache_wrapper)):
            return
        value = getattr(value, "__wrapped__", None)


def _names_in(code: CodeType) -> set[str]:
    return set(code.co_names).union(*(_names_in(it) for it in code.co_consts if type(it) is CodeType))
