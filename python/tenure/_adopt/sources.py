"""Finds how a variable is used, by reading the script and the functions of the variable's own module."""

import ast
import collections
import contextlib
import functools
import warnings
from collections.abc import Iterator
from pathlib import Path
from typing import Literal, NamedTuple

from tenure._inspection.modules import prefixes

_GROWERS = {"append", "extend", "insert"}
_MUTATORS = {"add", "clear", "pop", "remove", "setdefault", "update"}
_FEWEST_FILES_OF_A_LIBRARY = 100

_Use = Literal["read", "change", "update"]
"""An update adds to the old value. A call whose result is dropped counts as a change."""


class Uses(NamedTuple):
    places: list[str]
    """The files and lines that change it."""
    is_changed_by_script: bool
    accumulates: bool
    """Some code adds to it and some reads it, so a task that found another's changes would go wrong."""


@functools.cache
def uses_of(name: str, script: Path) -> Uses:
    word, folder = name.rpartition(".")[2], script.parent
    paths = (folder / it.replace(".", "/") for it in prefixes(name))
    homes = [
        file for path in paths for file in (path.with_suffix(".py"), path / "__init__.py") if file.is_file()
    ]
    scopes: list[tuple[Path, ast.AST]] = [(script, _parse(script))]
    for file in homes[:1]:
        scopes += ((file, it) for it in _functions_by_word(file).get(word, ()))
    found = {(file, line, use) for file, scope in scopes for line, use in _uses(scope, word, "read")}
    changes = sorted({(file, line) for file, line, use in found if use != "read"})
    return Uses(
        [f"{file.relative_to(folder)}:{line}" for file, line in changes],
        is_changed_by_script=any(file == script for file, _ in changes),
        accumulates={"read", "update"} <= {use for *_, use in found},
    )


@functools.cache
def is_a_library(package: str, script: Path) -> bool:
    """Whether this package beside the script is large, has a version, and has no tasks of its own."""
    files = [*(script.parent / package).rglob("*.py")] if package.isidentifier() else []
    if (
        len(files) < _FEWEST_FILES_OF_A_LIBRARY
        or not (first := script.parent / package / "__init__.py").is_file()
    ):
        return False
    return b"__version__" in first.read_bytes() and not any(
        b"import tenure" in it.read_bytes() for it in files
    )


@functools.cache
def _functions_by_word(file: Path) -> dict[object, set[ast.AST]]:
    found = collections.defaultdict[object, set[ast.AST]](set)
    for function in ast.walk(_parse(file)):
        for node in (
            ast.walk(function) if isinstance(function, ast.FunctionDef | ast.AsyncFunctionDef) else ()
        ):
            found[getattr(node, "attr", None) or getattr(node, "id", None)].add(function)
    return found


@functools.cache
def _parse(file: Path) -> ast.AST:
    with contextlib.suppress(OSError, SyntaxError, ValueError), warnings.catch_warnings(action="ignore"):
        return ast.parse(file.read_bytes())
    return ast.Pass()


def _uses(node: ast.AST, word: str, use: _Use) -> Iterator[tuple[int, _Use]]:
    """`use` is what the surrounding code does with this node."""
    target: ast.AST | None = None
    match node:
        case ast.AugAssign():
            target, use = node.target, "update"
        case ast.Expr(value=ast.Call(func=ast.Attribute())):
            target, use = node.value, "change"
        case ast.Call(func=ast.Attribute()):
            target = node.func
        case ast.Attribute() | ast.Subscript() | ast.Name():
            label = getattr(node, "attr", None) or getattr(node, "id", None)
            if label in _GROWERS:
                use = "update"
            elif use == "read" and (label in _MUTATORS or not isinstance(node.ctx, ast.Load)):
                use = "change"
            if label == word:
                yield node.lineno, use
            target = getattr(node, "value", None)
    for child in ast.iter_child_nodes(node):
        yield from _uses(child, word, use if child is target else "read")
