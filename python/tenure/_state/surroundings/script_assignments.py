"""The places in imported modules that the job's source changes, as in `mpmath.mp.dps = 50`.

This is a guess, so it only chooses what `library_values` compares.
"""

import ast
import contextlib
import functools
import re
import sys
import warnings
from collections.abc import Iterator
from typing import NamedTuple

from tenure._inspection import modules
from tenure._interpreter.main_module import script_globals
from tenure._native import Signs


class Key(NamedTuple):
    key: object


Path = tuple[str | Key, ...]
"""Attributes and keys, from a top-level module on."""

_MAY_ASSIGN = re.compile(rb"^ {0,8}(?!self\b)\w+[.\[][^=(\n]*=[^=]", re.MULTILINE)

MUTATORS = {"add", "append", "clear", "discard", "extend", "insert", "pop", "remove", "setdefault", "update"}

of_modules: dict[Path, str] = {}
"""The places outside the standard library that the job's modules assign as they are imported, with which."""

_starred: dict[str, int] = {}
"""How many names each module of a star import had when the script was read. That import may come later."""


def paths() -> list[Path]:
    """Every call asks, and most scripts assign nothing."""
    script = script_globals()
    if _starred and any(_count_names(module) != count for module, count in _starred.copy().items()):
        _paths.cache_clear()
    return _paths(script.get("__file__"), len(script.get("_ih", ())))


def note_signs(signs: Signs) -> None:
    """While those hold, no place is added."""
    signs.add_variables(sys.modules, "__main__")
    signs.add_variables(script_globals(), "__file__")
    starred = [it for name in _starred.copy() for it in signs.add_variables(sys.modules, name)]
    for it in of_modules, *signs.add_variables(script_globals(), "_ih"), *map(modules.namespace_of, starred):
        signs.add_length(it, len(it)) if type(it) in (dict, list) else signs.add_call(len(it), len, it)


@functools.lru_cache(maxsize=1)
def _paths(file: object, cells: int) -> list[Path]:
    """The second argument only keys the cache. A notebook has more cells after each that it runs."""
    _starred.clear()
    history = script_globals().get("_ih")
    sources: list[str | bytes] = list(history) if type(history) is list else []
    with contextlib.suppress(OSError), open(str(file), "rb") as script:
        sources.append(script.read())
    return _assigned_by([it for source in sources for it in _outside_functions(source, but="main")])


def note_module(name: str) -> None:
    with contextlib.suppress(KeyError, OSError), open(vars(sys.modules[name])["__file__"], "rb") as file:
        if _MAY_ASSIGN.search(source := file.read()):  # Parsing every module would slow the driver's start.
            found = _assigned_by(_outside_functions.__wrapped__(source, but=None))
            found = [
                it for it in found if it[0] not in sys.stdlib_module_names and not modules.is_job(str(it[0]))
            ]
            of_modules.update(dict.fromkeys(found, name))


def _assigned_by(nodes: list[ast.AST]) -> list[Path]:
    first = dict(name for node in nodes for name in _imported_by(node))
    for node in nodes:
        first = dict(_aliased_by(node, first)) | first
    found: dict[Path, None] = {}
    latest = first.copy()  # A name may be bound again. The first meaning counts too, as in a branch.
    for node in nodes:
        latest.update([*_imported_by(node), *_aliased_by(node, latest)])
        if (target := _changed_by(node)) is not None:
            found |= dict.fromkeys(filter(None, (_path_of(target, first), _path_of(target, latest))))
    return list(found)


def _changed_by(node: ast.AST) -> ast.expr | None:
    match node:
        case ast.Attribute(ctx=ast.Store()) | ast.Subscript(_, ast.Constant(), ast.Store()):
            return node
        case ast.Subscript(table, _, ast.Store() | ast.Del()):
            return table
        case ast.Attribute(table, method) if method in MUTATORS:
            return table
    return None


@functools.lru_cache(maxsize=4096)
def _outside_functions(source: str | bytes, but: str | None) -> list[ast.AST]:
    """In the order of the text. A worker may run any other function too, and so assign the same."""
    try:
        with warnings.catch_warnings(action="ignore"):  # Python has warned of its syntax already.
            nodes: list[ast.AST] = [ast.parse(source)]
    except (SyntaxError, ValueError, RecursionError):
        return []
    for node in nodes:
        is_function = isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef) and node.name != but
        nodes += (it for it in ast.iter_child_nodes(node) if not (is_function and isinstance(it, ast.stmt)))
    kinds = ast.Import | ast.ImportFrom | ast.Assign | ast.AnnAssign | ast.Attribute | ast.Subscript
    found = [it for it in nodes if isinstance(it, kinds)]
    return [*sorted(found, key=lambda it: (it.lineno, it.col_offset))]


def _count_names(module: str) -> int:
    return len(getattr(sys.modules.get(module), "__dict__", ()))


def _imported_by(node: ast.AST) -> Iterator[tuple[str, Path]]:
    if isinstance(node, ast.Import):
        for it in node.names:
            parts = tuple(it.name.split("."))
            yield (it.asname, parts) if it.asname else (parts[0], parts[:1])
    elif isinstance(node, ast.ImportFrom) and node.module and not node.level:
        names = {it.asname or it.name: it.name for it in node.names}
        if names.pop("*", None):
            _starred[node.module] = _count_names(node.module)
            public = getattr(sys.modules.get(node.module), "__dict__", {}).copy()
            names = {it: it for it in public.get("__all__") or public if it[:1] != "_"}
        yield from ((name, (*node.module.split("."), it)) for name, it in names.items())


def _aliased_by(node: ast.AST, known: dict[str, Path]) -> Iterator[tuple[str, Path]]:
    match node:
        case ast.Assign([ast.Name(name), *_], value) | ast.AnnAssign(ast.Name(name), _, ast.expr() as value):
            if path := _path_of(value, known):
                yield name, path


def _path_of(node: ast.expr, known: dict[str, Path]) -> Path:
    """Empty unless it begins with an imported name, and its keys are constants."""
    if isinstance(node, ast.Attribute) and (start := _path_of(node.value, known)):
        return *start, node.attr
    if isinstance(node, ast.Subscript) and isinstance(node.slice, ast.Constant):
        return (start := _path_of(node.value, known)) and (*start, Key(node.slice.value))
    return known.get(node.id, ()) if isinstance(node, ast.Name) else ()
