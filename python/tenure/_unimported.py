"""The code of a module that the job has but this process has not imported. None of it is run here."""

import ast
import contextlib
import functools
import sys
from importlib.machinery import ModuleSpec, PathFinder
from types import CodeType
from typing import NamedTuple

from tenure import _modules

_NEVER_TRUE = {"TYPE_CHECKING", "__name__ == '__main__'", "typing.TYPE_CHECKING"}


class Statement(NamedTuple):
    code: CodeType
    package: str
    defines: frozenset[str]
    """It matters only to code that mentions one of these. If there are none, it always does."""
    is_import: bool


def statements_of(module: str) -> tuple[Statement, ...]:
    with contextlib.suppress(Exception):  # If it cannot be read or compiled, a task's import will say so.
        if module not in sys.modules and (spec := _find(module)) and _modules._is_users(spec):
            package = module if spec.submodule_search_locations else module.rpartition(".")[0]
            with open(str(spec.origin), "rb") as file:
                return _split(file.read(), package)
    return ()


def _find(module: str) -> ModuleSpec | None:
    """`importlib.util.find_spec` would import its package."""
    package, _, name = module.rpartition(".")
    if not package:
        return PathFinder.find_spec(name) if name else None
    if package in sys.modules:
        folders = _modules._namespace(sys.modules[package]).get("__path__")
    else:
        folders = getattr(_find(package), "submodule_search_locations", None)
    return PathFinder.find_spec(name, list(folders)) if folders else None


@functools.lru_cache(maxsize=1024)
def _split(source: bytes, package: str) -> tuple[Statement, ...]:
    found = []
    for whole in ast.parse(source).body:
        for it in _parts_of(whole):
            code = compile(ast.Module([it], []), "<import>", "exec", dont_inherit=True)
            is_import = isinstance(it, ast.Import | ast.ImportFrom)
            found.append(Statement(code, package, frozenset(_defined_by(it)), is_import))
    return tuple(found)


def _parts_of(statement: ast.stmt) -> list[ast.stmt]:
    match statement:
        case ast.If(test, _, otherwise) if ast.unparse(test) in _NEVER_TRUE:
            return otherwise
        case ast.ImportFrom(module, names, level):
            return [ast.copy_location(ast.ImportFrom(module, [it], level), statement) for it in names]
    return [statement]


def _defined_by(statement: ast.stmt) -> list[str]:
    """A decorator may put a function in a registry, through which it is called without its name."""
    match statement:
        case ast.FunctionDef() | ast.AsyncFunctionDef() | ast.ClassDef() if not statement.decorator_list:
            return [statement.name]
        case ast.Assign([ast.Name(name)]) | ast.AnnAssign(ast.Name(name)):
            return [name]
        case ast.Import(names) | ast.ImportFrom(_, names):
            return [it.asname or it.name.partition(".")[0] for it in names if it.name != "*"]
    return []
