"""The plain values that a script assigns in installed packages, as in `mpmath.mp.dps = 50`.

A library's globals also have the locks, caches and flags of its process, which must stay behind. So only what
the script assigns outside its functions is sent. A worker sets it when it imports that library.
"""

import ast
import contextlib
import functools
import sys
from collections.abc import Callable, Iterator
from importlib.machinery import ModuleSpec
from types import ModuleType
from typing import Any, NamedTuple

from tenure import _inheritance, _modules, _replay

_LEFT_OUT = {"__main__", "os", "pandas", "sys", "tenure"}
"""`_settings` and `_surroundings` have what a worker should take from these."""
_LARGEST_PARTS = 1000


class _Key(NamedTuple):
    key: object


_Path = tuple[str | _Key, ...]
"""Attributes and keys, from a module on."""
_Values = dict[str, list[tuple[_Path, object]]]
"""By module."""


def of_this_process() -> list[Callable[[], object]]:
    """Calls that set them in another."""
    values: _Values = {}
    for path in _assigned_by(_inheritance._record_of_main().source()):
        module, rest = _split(path)
        if rest and module.partition(".")[0] not in _LEFT_OUT and module not in _modules.records:
            with contextlib.suppress(Exception):  # That assignment has not been made.
                value = functools.reduce(_part, rest, sys.modules[module])
                if _is_plain(value) and not _is_read_by_an_import(rest):
                    values.setdefault(module, []).append((rest, value))
    return [functools.partial(_set_from_now_on, values)] if values else []


def _is_read_by_an_import(path: _Path) -> bool:
    """That import may have come before the assignment, and a worker's would come after it."""
    name = next(it for it in reversed(path) if isinstance(it, str))
    sources = (it.source() for it in _modules.records.copy().values())
    return any(name in _names_read_by(it) for it in sources if name.encode() in it)


@functools.lru_cache(maxsize=256)
def _names_read_by(source: bytes) -> set[str]:
    nodes = _outside_functions(source)
    attributes = {it.attr for it in nodes if isinstance(it, ast.Attribute)}
    return attributes | {it.name for it in nodes if isinstance(it, ast.alias)}


def _outside_functions(source: bytes) -> list[ast.AST]:
    try:
        nodes: list[ast.AST] = [ast.parse(source)]
    except (SyntaxError, ValueError, RecursionError):
        return []
    for node in nodes:
        is_function = isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef)
        nodes += (it for it in ast.iter_child_nodes(node) if not (is_function and isinstance(it, ast.stmt)))
    return nodes


@functools.lru_cache(maxsize=1)
def _assigned_by(source: bytes) -> list[_Path]:
    """A function's are left out. A worker may run it too, and a flag would tell it that its work is done."""
    nodes = _outside_functions(source)
    imported = dict(name for node in nodes for name in _names_bound_by(node))
    targets = (
        it for it in nodes if isinstance(it, ast.Attribute | ast.Subscript) and type(it.ctx) is ast.Store
    )
    return list(dict.fromkeys(filter(None, (_path_of(it, imported) for it in targets))))


def _names_bound_by(node: ast.AST) -> Iterator[tuple[str, _Path]]:
    if isinstance(node, ast.Import):
        for it in node.names:
            parts = tuple(it.name.split("."))
            yield (it.asname, parts) if it.asname else (parts[0], parts[:1])
    elif isinstance(node, ast.ImportFrom) and node.module and not node.level:
        yield from ((it.asname or it.name, (*node.module.split("."), it.name)) for it in node.names)


def _path_of(node: ast.expr, imported: dict[str, _Path]) -> _Path:
    """Empty unless it begins with an imported name, and its keys are constants."""
    if isinstance(node, ast.Attribute) and (start := _path_of(node.value, imported)):
        return *start, node.attr
    if isinstance(node, ast.Subscript) and isinstance(node.slice, ast.Constant):
        return (start := _path_of(node.value, imported)) and (*start, _Key(node.slice.value))
    return imported.get(node.id, ()) if isinstance(node, ast.Name) else ()


def _split(path: _Path) -> tuple[str, _Path]:
    """The last module on the path, and the rest."""
    module, rest = str(path[0]), path[1:]
    while len(rest) > 1 and f"{module}.{rest[0]}" in sys.modules:
        module, rest = f"{module}.{rest[0]}", rest[1:]
    return module, rest


def _part(holder: Any, step: str | _Key) -> Any:
    if not isinstance(step, _Key):
        return getattr(holder, step)
    if isinstance(holder, dict) and step.key not in holder:  # A `defaultdict` would gain the key.
        raise KeyError(step.key)
    return holder[step.key]


def _is_plain(value: Any, depth: int = 3) -> bool:
    """An absolute path is left out, since a node may have that file elsewhere."""
    if type(value) in (dict, frozenset, list, set, tuple):
        parts = [*value, *value.values()] if type(value) is dict else value
        return depth > 0 and len(parts) <= _LARGEST_PARTS and all(_is_plain(it, depth - 1) for it in parts)
    return type(value) in (bool, float, int, type(None)) or (type(value) is str and value[:1] != "/")


# The worker's side


def _set_from_now_on(values: _Values) -> None:
    if not any(type(it) is _Setter for it in sys.meta_path):
        sys.meta_path.insert(0, _Setter(values))
    for module in values.keys() & sys.modules.keys():
        _set(module, values[module])


class _Setter(_modules.Finder):
    def __init__(self, values: _Values) -> None:
        self._values = {name: it for name, it in values.items() if name not in sys.modules}

    def adapt(self, spec: ModuleSpec) -> None:
        if spec.name in self._values and hasattr(spec.loader, "exec_module"):
            spec.loader = _replay.Loader(spec.loader, self.execute)  # type: ignore[assignment]

    def execute(self, loader: Any, module: ModuleType, name: str) -> None:
        loader.exec_module(module)
        if name in sys.modules:
            _set(name, self._values.pop(name, []))


_replay.hide(_Setter.execute)


def _set(module: str, values: list[tuple[_Path, object]]) -> None:
    for path, value in values:
        with contextlib.suppress(
            Exception
        ):  # Its place is one that only the caller has, such as in its connection.
            holder: Any = functools.reduce(_part, path[:-1], sys.modules[module])
            with contextlib.suppress(AttributeError, LookupError):
                if _is_plain(own := _part(holder, path[-1])) and repr(own) == repr(value):
                    continue
            if isinstance(last := path[-1], _Key):
                holder[last.key] = value
            else:
                setattr(holder, last, value)
