"""What the program's source shows about its variables, where their values cannot."""

import ast
import contextlib
import functools
import sys
from types import FunctionType

from tenure import _modules


def parse(source: str | bytes) -> ast.Module:
    with contextlib.suppress(Exception):
        return ast.parse(source)
    return ast.Module([], [])


def body_of(function: FunctionType) -> list[ast.stmt]:
    """It is empty if the source is gone, or has been edited."""
    record, code = _modules.records.get(function.__globals__.get("__name__", "")), function.__code__
    return [] if record is None else _bodies_in(record).get((code.co_name, code.co_firstlineno), [])


@functools.lru_cache(maxsize=256)
def _bodies_in(record: _modules.Record) -> dict[tuple[str, int], list[ast.stmt]]:
    nodes = list(ast.walk(parse(record.source())))
    for cls in (it for it in reversed(nodes) if type(it) is ast.ClassDef):
        for it in ast.walk(cls):
            if type(it) is ast.Attribute and it.attr[:2] == "__" != it.attr[-2:]:
                it.attr = f"_{cls.name.lstrip('_')}{it.attr}"  # As the compiler does.
    functions = (it for it in nodes if type(it) is ast.FunctionDef)
    return {(it.name, [*it.decorator_list, it][0].lineno): it.body for it in functions}


def script_mentions(name: str) -> bool:
    """As an attribute that is no method, a key or a name that it imports."""
    return any(name in _mentioned_in(source) for source in _sources_of_the_script())


def _sources_of_the_script() -> list[str | bytes]:
    """A notebook has one for each cell that has run."""
    namespace = getattr(sys.modules.get("__main__"), "__dict__", {})
    cells = namespace.get("_ih")
    return list(cells) if type(cells) is list else [_source_at(str(namespace.get("__file__")))]


@functools.cache
def _source_at(path: str) -> bytes:
    return _modules.Record(path).source()


@functools.lru_cache(maxsize=4096)
def _mentioned_in(source: str | bytes) -> set[object]:
    found, nodes = set[object](), list(ast.walk(parse(source)))
    for node in {*nodes} - {it.func for it in nodes if type(it) is ast.Call}:
        match node:
            case ast.Attribute(_, name) | ast.alias(name) | ast.Constant(str(name)):
                found.add(name)
    return found
