"""The plain values that a script assigns in installed packages, as in `mpmath.mp.dps = 50`.

A library's globals also have the locks, caches and flags of its process, which must stay behind. So only what
the script assigns outside its functions, or in `main`, is sent. A worker sets it as it imports that library.
The same goes for the object that a cached function of the script's returns, as in `settings().paths = 2`.
A worker sets that when a task calls the function. `_assigned` has the side of tasks.
"""

import ast
import contextlib
import copy
import functools
import inspect
import sys
import warnings
import weakref
from collections.abc import Callable, Iterator
from importlib.machinery import ModuleSpec
from types import ModuleType
from typing import Any, NamedTuple

from tenure import _modules
from tenure._main_module import script_globals
from tenure._sources import sources_of_the_script
from tenure._wrappers import Cached

_LEFT_OUT = {"__main__", "os", "pandas", "sys", "tenure"}
"""`_settings` and `_surroundings` have what a worker should take from these."""
_LARGEST_PARTS = 1000
_TAKES_ANY = inspect.CO_VARARGS | inspect.CO_VARKEYWORDS


class _Key(NamedTuple):
    key: object


_CALL = "()"

_Path = tuple[str | _Key, ...]
"""Attributes, keys and calls, from a module on."""
Place = tuple[str, _Path]
Values = dict[Place, object]
_Values = dict[str, list[tuple[_Path, object]]]
"""By module."""

_starred: dict[str, int] = {}
"""How many names each module of a star import had when the script was read. That import may come later."""


def of_this_process() -> list[Callable[[], object]]:
    """Calls that set them in another."""
    values: _Values = {}
    for (module, path), value in now().items():
        if _CALL not in path and not _is_read_by_an_import(path):
            values.setdefault(module, []).append((path, value))
    return [functools.partial(_set_from_now_on, values)] if values else []


def now() -> Values:
    """Every call asks, and most scripts assign nothing."""
    values: Values = {}
    script = script_globals()
    if _starred and any(_count_names(module) != count for module, count in _starred.copy().items()):
        _assigned_by_script.cache_clear()
    assigned = _assigned_by_script(script.get("__file__"), len(script.get("_ih", ())))
    for path, is_only_reset in assigned.items():
        module, rest = place = _split(path)
        is_own = module == "__main__" or module in _modules.records
        is_left_out = is_own or module.partition(".")[0] in _LEFT_OUT
        if rest and (module == "__main__" if _CALL in rest else not is_left_out):
            with contextlib.suppress(Exception):  # That assignment has not been made.
                # A property that is never the same would keep a call from being sent.
                if (value := read(place)) is True and is_only_reset and _CALL not in rest:
                    continue  # The library has set its flag again, and a worker must do that work too.
                if _is_plain(value) and repr(value) == repr(read(place)):
                    values[place] = copy.deepcopy(value)
    return values


def read(place: Place) -> object:
    return functools.reduce(_part, place[1], sys.modules[place[0]])


def inside(cached: object) -> list[tuple[_Path, object]]:
    """What the script has assigned in the result of one of its own cached functions."""
    own = script_globals()
    paths = ((path, it) for (module, path), it in now().items() if module == "__main__")
    return [(path[2:], it) for path, it in paths if own.get(str(path[0])) is cached and path[1] == _CALL]


@functools.lru_cache(maxsize=1)
def _assigned_by_script(file: object, cells: int) -> dict[_Path, bool]:
    """The arguments only key the cache. A notebook has more cells after each that it runs."""
    _starred.clear()
    with warnings.catch_warnings(action="ignore"):  # Python has warned of its syntax already.
        paths = _assigned_by(sources_of_the_script())
    return {it: paths[it] for it in paths if _CALL in it or it[0] not in _LEFT_OUT}


def _count_names(module: str) -> int:
    return len(getattr(sys.modules.get(module), "__dict__", ()))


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


def _outside_functions(source: str | bytes, other_than: str | None = None) -> list[ast.AST]:
    try:
        nodes: list[ast.AST] = [ast.parse(source)]
    except (SyntaxError, ValueError, RecursionError):
        return []
    for node in nodes:
        is_function = isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef) and node.name != other_than
        nodes += (it for it in ast.iter_child_nodes(node) if not (is_function and isinstance(it, ast.stmt)))
    return nodes


def _assigned_by(sources: list[str | bytes]) -> dict[_Path, bool]:
    """Each with whether it is only ever given `False`.

    A function's are left out. A worker may run it too, and a flag would tell it that its work is done.
    """
    by_source = [_outside_functions(source, other_than="main") for source in sources]
    nodes = [it for each in by_source for it in each]
    imported = dict(name for node in nodes for name in _names_bound_by(node))
    for node in nodes:
        for alias, path in _aliases_bound_by(node, imported):
            imported.setdefault(alias, path)
    constants = (it for it in nodes if isinstance(it, ast.Assign) and isinstance(it.value, ast.Constant))
    resets = {target for it in constants if vars(it.value)["value"] is False for target in it.targets}
    found: dict[_Path, bool] = {}
    latest = imported.copy()  # A name may be bound again. The first meaning counts too, as in a branch.
    for node in (it for each in by_source for it in sorted(each, key=_position_of)):
        latest.update([*_names_bound_by(node), *_aliases_bound_by(node, latest)])
        if isinstance(node, ast.Attribute | ast.Subscript) and type(node.ctx) is ast.Store:
            for path in filter(None, (_path_of(node, imported), _path_of(node, latest))):
                found[path] = found.get(path, True) and node in resets
    return found


def _position_of(node: ast.AST) -> tuple[int, int]:
    return getattr(node, "lineno", 0), getattr(node, "col_offset", 0)


def _aliases_bound_by(node: ast.AST, known: dict[str, _Path]) -> Iterator[tuple[str, _Path]]:
    match node:
        case ast.Assign([ast.Name(alias), *_], value) | ast.AnnAssign(
            ast.Name(alias), _, ast.expr() as value
        ):
            if path := _path_of(value, known):
                yield alias, path


def _names_bound_by(node: ast.AST) -> Iterator[tuple[str, _Path]]:
    if isinstance(node, ast.Import):
        for it in node.names:
            parts = tuple(it.name.split("."))
            yield (it.asname, parts) if it.asname else (parts[0], parts[:1])
    elif isinstance(node, ast.ImportFrom) and node.module and not node.level:
        names = {it.asname or it.name: it.name for it in node.names}
        if "*" in names:
            _starred[node.module] = _count_names(node.module)
        if names.pop("*", None) and (module := sys.modules.get(node.module)) is not None:
            names = {it: it for it in getattr(module, "__all__", None) or list(vars(module)) if it[:1] != "_"}
        yield from ((name, (*node.module.split("."), it)) for name, it in names.items())
    elif isinstance(node, ast.FunctionDef) and node.decorator_list:
        yield node.name, ("__main__", node.name)


def _path_of(node: ast.expr, imported: dict[str, _Path]) -> _Path:
    """Empty unless it begins with an imported name, and its keys are constants."""
    if isinstance(node, ast.Attribute) and (start := _path_of(node.value, imported)):
        return *start, node.attr
    if isinstance(node, ast.Subscript) and isinstance(node.slice, ast.Constant):
        return (start := _path_of(node.value, imported)) and (*start, _Key(node.slice.value))
    if isinstance(node, ast.Call) and not node.args and not node.keywords:
        return (start := _path_of(node.func, imported)) and (*start, _CALL)
    return imported.get(node.id, ()) if isinstance(node, ast.Name) else ()


def _split(path: _Path) -> tuple[str, _Path]:
    """The last module on the path, and the rest."""
    module, rest = str(path[0]), path[1:]
    while len(rest) > 1 and f"{module}.{rest[0]}" in sys.modules:
        module, rest = f"{module}.{rest[0]}", rest[1:]
    return module, rest


def _part(holder: Any, step: str | _Key) -> Any:
    if step == _CALL:  # This must not run the function.
        if type(holder) is not Cached or not _is_filled(holder):
            raise LookupError
        return holder()
    if not isinstance(step, _Key):
        return getattr(holder, step)
    if isinstance(holder, dict) and step.key not in holder:  # A `defaultdict` would gain the key.
        raise KeyError(step.key)
    return holder[step.key]


def _is_filled(cached: Any) -> bool:
    code = cached.__wrapped__.__code__
    has_parameters = code.co_argcount or code.co_kwonlyargcount or code.co_flags & _TAKES_ANY
    return bool(cached.cache_info().currsize) and not has_parameters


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
        write(sys.modules[module], values[module])


class _Setter(_modules.Finder):
    def __init__(self, values: _Values) -> None:
        self._values = {name: it for name, it in values.items() if name not in sys.modules}

    def adapt(self, spec: ModuleSpec) -> None:
        if spec.name in self._values and hasattr(spec.loader, "exec_module"):
            spec.loader = _modules.Loader(spec.loader, self.execute)  # type: ignore[assignment]

    def execute(self, loader: Any, module: ModuleType, name: str) -> None:
        loader.exec_module(module)
        if name in sys.modules:
            write(sys.modules[name], self._values.pop(name, []))


_modules.hide(_Setter.execute)


_cleared: weakref.WeakSet[Callable[[], object]] = weakref.WeakSet()


def call_and_write(function: Callable[[], object], values: list[tuple[_Path, object]]) -> object:
    result = function()
    if function not in _cleared:
        write(result, values)
    return result


def clear(cached: Any, function: Callable[[], object]) -> None:
    """That is also rid of what the script has assigned."""
    _cleared.add(function)
    Cached.cache_clear(cached)


def write(root: object, values: list[tuple[_Path, object]]) -> None:
    for path, value in values:
        with contextlib.suppress(
            Exception
        ):  # Its place is one that only the caller has, such as in its connection.
            holder: Any = functools.reduce(_part, path[:-1], root)
            with contextlib.suppress(AttributeError, LookupError):
                if _is_plain(own := _part(holder, path[-1])) and repr(own) == repr(value):
                    continue
            if isinstance(last := path[-1], _Key):
                holder[last.key] = value
            else:
                setattr(holder, last, value)
