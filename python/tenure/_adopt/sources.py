"""Finds where a variable is changed, by reading the sources beside the script."""

import ast
import contextlib
import functools
import warnings
from collections.abc import Iterator
from pathlib import Path

from tenure._inspection.modules import prefixes

_MUTATORS = {"add", "append", "clear", "extend", "insert", "pop", "remove", "setdefault", "update"}


def places_that_change(name: str, script: Path) -> list[str]:
    """In the script, and in the functions of the variable's module. Each is a file and a line."""
    word, folder = name.rpartition(".")[2], script.parent
    paths = (folder / it.replace(".", "/") for it in prefixes(name))
    homes = [
        file for path in paths for file in (path.with_suffix(".py"), path / "__init__.py") if file.is_file()
    ]
    scopes: list[tuple[Path, ast.AST]] = [(script, _parse(script))]
    for file in homes[:1]:
        functions = (
            it for it in ast.walk(_parse(file)) if isinstance(it, ast.FunctionDef | ast.AsyncFunctionDef)
        )
        scopes += ((file, it) for it in functions)
    places = {(str(file.relative_to(folder)), line) for file, scope in scopes for line in _lines(scope, word)}
    return [f"{file}:{line}" for file, line in sorted(places)]


@functools.cache
def _parse(file: Path) -> ast.AST:
    with contextlib.suppress(OSError, SyntaxError, ValueError), warnings.catch_warnings(action="ignore"):
        return ast.parse(file.read_bytes())
    return ast.Pass()


def _lines(scope: ast.AST, word: str) -> Iterator[int]:
    for node in ast.walk(scope):
        if isinstance(node, ast.Attribute | ast.Name | ast.Subscript):
            is_change = type(node.ctx) is not ast.Load or getattr(node, "attr", None) in _MUTATORS
            if is_change and word in _names_on_the_way_to(node):
                yield node.lineno


def _names_on_the_way_to(node: ast.expr) -> Iterator[str]:
    while isinstance(node, ast.Attribute | ast.Subscript):
        yield getattr(node, "attr", "")
        node = node.value
    yield getattr(node, "id", "")
